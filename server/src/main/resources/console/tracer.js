/** @import {Read} from "./reads.js" */
import { openApi, Refusal, trace } from "./api.js";
import { byId, el, show } from "./dom.js";
import { readsOf } from "./reads.js";
import { asAdmin } from "./signin.js";
import { tree, waterfall } from "./waterfall.js";

const SHARD = "{shard}";
const choice = byId("read", HTMLSelectElement);
const shard = byId("shard", HTMLInputElement);
const argument = byId("argument", HTMLInputElement);

/** @type {Read[]} */
let reads = [];

/** Lists the deployed reads. A link may choose one and fill in its argument, but only the user runs it. */
export async function loadReads() {
  const wanted = new URLSearchParams(
    reads.length > 0 ? { read: choice.value, argument: argument.value } : location.hash.slice(1),
  );
  reads = readsOf(await openApi());
  choice.replaceChildren(...reads.map(({ name }) => new Option(name, name, false, name === wanted.get("read"))));
  choose(choice.value === wanted.get("read") ? wanted.get("argument") : null);
}

/** @param {string | null} given */
function choose(given) {
  const read = reads[choice.selectedIndex];
  shard.hidden = !read?.path.includes(SHARD);
  argument.value = given ?? read?.example ?? "";
}

/** @param {string} name */
export const isListed = (name) => reads.some((read) => read.name === name);

/**
 * @param {string} name
 * @param {string} called the service or the shard that a client named
 * @param {string} given
 */
export function traceRead(name, called, given) {
  choice.value = name;
  choose(given);
  shard.value = /-(\d+)$/.exec(called)?.[1] ?? "0";
  void run();
}

async function run() {
  const read = reads[choice.selectedIndex];
  if (!read) return;
  try {
    show("trace", ...waterfall(await asAdmin(() => trace(read.path.replace(SHARD, shard.value), argument.value))));
  } catch (error) {
    const text = error instanceof Refusal ? `${error.code}: ${error.message}` : String(error);
    show("trace", el("pre", "bad", text), ...(error instanceof Refusal && error.trace ? tree(error.trace) : []));
  }
}

choice.addEventListener("change", () => choose(null));
byId("trace-form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  void run();
});
