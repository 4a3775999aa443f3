/** @import {Report, SlowCall, Survey} from "./api.js" */
import { nodesOf } from "./api.js";
import { bar, byId, count, el, grid, show, time } from "./dom.js";
import { openPage } from "./pages.js";
import { isListed, traceRead } from "./tracer.js";
import { sums } from "./waterfall.js";

const MOST_METHODS = 30;
const MOST_CALLS = 20;

/** @typedef {{calls: number, micros: number, failures: Map<string, number>}} Sum */

/** @type {Map<string, Report>} */
const latest = new Map();

/** @type {Map<string, Report>} */
let baseline = new Map();

/** The slow calls that are on the page. They are drawn again only if they change, so that one stays open. */
let drawn = "";

/**
 * Shows the methods by their total time, and the slowest calls.
 * @param {Survey} survey
 */
export function showCalls(survey) {
  for (const { id, vitals } of nodesOf(survey)) {
    if (vitals?.report) latest.set(id, vitals.report);
    else if (!vitals) latest.delete(id);
  }
  showMethods();
  showSlowCalls();
}

function showMethods() {
  /** @type {Map<string, Sum>} */
  const all = new Map();
  for (const [id, report] of latest) {
    add(all, report, 1);
    const before = baseline.get(id);
    if (before?.started_ms === report.started_ms) add(all, before, -1);
  }
  const ranked = [...all].filter(([, sum]) => sum.calls > 0).sort(([, a], [, b]) => b.micros - a.micros);
  const top = Math.max(1, ranked[0]?.[1].micros ?? 0);
  const lines = ranked.slice(0, MOST_METHODS).map(([name, { calls, micros, failures }]) => [
    name,
    bar("blue", 0, micros / top),
    time(micros),
    count(calls),
    time(micros / Math.max(1, calls - (failures.get("overloaded") ?? 0))),
    el(
      "span",
      "warn",
      [...failures]
        .filter(([, total]) => total > 0)
        .map(([code, total]) => `${count(total)} ${code}`)
        .join(", "),
    ),
  ]);
  show(
    "methods",
    lines.length > 0
      ? grid(["Method", "Share", "Time", "Calls", "Mean", "Failures"], lines)
      : el("p", "quiet", "No calls yet."),
  );
}

/** @param {Map<string, Sum>} all @param {Report} report @param {number} sign */
function add(all, report, sign) {
  for (const method of report.methods) {
    const sum = all.get(method.name) ?? { calls: 0, micros: 0, failures: new Map() };
    all.set(method.name, sum);
    sum.calls += sign * method.calls;
    sum.micros += sign * method.total_us;
    for (const [code, total] of Object.entries(method.failures)) {
      sum.failures.set(code, (sum.failures.get(code) ?? 0) + sign * total);
    }
  }
}

function showSlowCalls() {
  const all = [...latest].flatMap(([node, { slow, started_ms }]) =>
    slow.map((call) => ({ node, call, name: `${node} ${started_ms} ${call.id}` })),
  );
  const over = all.filter(({ call }) => call.code === "over_budget").sort((a, b) => a.call.age_ms - b.call.age_ms);
  const slow = all.filter((each) => !over.includes(each)).sort((a, b) => b.call.took_us - a.call.took_us);
  const shown = [...slow.slice(0, MOST_CALLS), ...over.slice(0, MOST_CALLS)];
  const names = `[${shown.map(({ name }) => name).join()}]`;
  if (names === drawn || document.querySelector("#slow details[open]")) return;
  drawn = names;
  show(
    "slow",
    ...(shown.length > 0 ? shown.map(({ node, call }) => slowCall(node, call)) : [el("p", "quiet", "None.")]),
  );
}

/** @param {string} node @param {SlowCall} call */
function slowCall(node, call) {
  const when = new Date(Date.now() - call.age_ms).toLocaleTimeString();
  const title = `${call.name} took ${time(call.took_us)} at ${node}, ${when}, for ${call.caller} `;
  const again = el("button", "", "Trace it as admin");
  again.addEventListener("click", () => {
    openPage("overview");
    traceRead(call.name, call.service, call.argument);
  });
  return el(
    "details",
    "",
    el("summary", "", title, el("span", "warn", call.code ?? "")),
    el("pre", "", call.argument),
    el("pre", "bad", call.message ?? ""),
    ...(call.trace ? sums(call.trace) : []),
    ...(call.repeatable && isListed(call.name) ? [again] : []),
  );
}

byId("count-anew", HTMLButtonElement).addEventListener("click", () => {
  baseline = new Map(latest);
  show("counted-since", `since ${new Date().toLocaleTimeString()}`);
  showMethods();
});
