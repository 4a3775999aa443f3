/** @import {Row, Table} from "./api.js" */
import { exactly, Refusal, rows, tables } from "./api.js";
import { byId, el, grid, show } from "./dom.js";
import { asAdmin } from "./signin.js";

const PAGE_ROWS = 50;
const MOST_CHARS = 48;

const choice = byId("table", HTMLSelectElement);
const order = byId("order", HTMLSelectElement);
const prefix = byId("prefix", HTMLInputElement);
const backward = byId("backward", HTMLInputElement);

/** @type {Table[]} */
let known = [];

/** Counts the requests, so that a late answer cannot replace a newer one. */
let asked = 0;

/** Lists the deployed tables. */
export async function loadTables() {
  const chosen = choice.value;
  known = await tables();
  const names = known.map(({ service, table }) => `${service}.${table}`);
  choice.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
  listOrders();
}

function listOrders() {
  const indexes = known[choice.selectedIndex]?.indexes ?? [];
  order.replaceChildren(new Option("its key", ""), ...indexes.map(({ name }) => new Option(name, name)));
  hint();
  forgetRows();
}

/** Rows, and an answer that is on its way, belong to the table and the order that were chosen when they were asked for. */
function forgetRows() {
  asked++;
  show("rows");
}

function hint() {
  const table = known[choice.selectedIndex];
  const fields = (table?.indexes[order.selectedIndex - 1] ?? table)?.key ?? [];
  prefix.placeholder = fields.length > 0 ? `[${fields.join(", ")}], or its first few, as JSON` : "A key, as JSON";
}

/** @param {Table} table @param {object} query @param {string | null} after */
async function browse(table, query, after) {
  const own = ++asked;
  try {
    const { result, frame } = await asAdmin(() => rows(table, { ...query, after }));
    const more = el("button", "", "Next page");
    more.addEventListener("click", () => void browse(table, query, result.next));
    const facts = el(
      "p",
      "quiet",
      `${result.rows.length} ${result.rows.length === 1 ? "row" : "rows"} at frame ${frame}`,
    );
    if (own === asked) show("rows", facts, gridOf(table, result.rows), ...(result.next ? [more] : []));
  } catch (error) {
    const text = error instanceof Refusal ? `${error.code}: ${error.message}` : String(error);
    if (own === asked) show("rows", el("pre", "bad", text));
  }
}

/** @param {Table} table @param {Row[]} found */
function gridOf(table, found) {
  const titles = [
    ...(table.key.length > 0 ? table.key : ["key"]),
    ...(table.value.length > 0 ? table.value : ["value"]),
  ];
  return grid(
    ["shard", ...titles],
    found.map(({ shard, key, value }) => [
      el("span", "quiet", shard ?? ""),
      ...partsOf(key, table.key).map((part) => el("strong", "", cell(part))),
      ...partsOf(value, table.value).map(cell),
    ]),
  );
}

/** @param {unknown} value @param {string[]} fields */
function partsOf(value, fields) {
  return fields.length > 0 ? fields.map((field) => /** @type {Record<string, unknown>} */ (value)[field]) : [value];
}

/**
 * As JSON, so that the text "null" differs from null, and a value can be pasted into a command.
 * @param {unknown} value
 */
function cell(value) {
  const json = JSON.stringify(value) ?? "";
  if (json.length <= MOST_CHARS) return el("bdi", "", json);
  return el("details", "", el("summary", "", el("bdi", "", `${json.slice(0, MOST_CHARS)}…`)), el("pre", "", json));
}

function run() {
  const table = known[choice.selectedIndex];
  if (!table) return;
  try {
    const query = {
      limit: PAGE_ROWS,
      backward: backward.checked,
      index: order.value || null,
      prefix: prefix.value.trim() === "" ? undefined : exactly(prefix.value),
    };
    void browse(table, query, null);
  } catch {
    asked++;
    show("rows", el("pre", "bad", 'A key is JSON, such as 7, "acme" or ["acme", 7].'));
  }
}

choice.addEventListener("change", listOrders);
order.addEventListener("change", () => {
  hint();
  forgetRows();
});
byId("rows-form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  run();
});
