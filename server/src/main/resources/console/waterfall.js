/** @import {Call, Sums, Traced} from "./api.js" */
import { bar, count, el, grid, time } from "./dom.js";

/** Where a call's rows came from, and the colour for it. */
const TONES = { read: "blue", reused: "good", moved: "violet", "no rows": "quiet" };

/**
 * A read's calls, one to a row, each under its caller.
 * @param {Traced} answer
 */
export function waterfall(answer) {
  const total = flatten(answer.trace, 0).reduce((latest, { call }) => Math.max(latest, call.end_us), 1);
  const heights = Object.entries(answer.heights).map(([group, height]) => el("span", "quiet", `${group} #${height}`));
  const legend = Object.entries(TONES).map(([source, tone]) => el("span", `dot ${tone}`, source));
  const summary = el(
    "strong",
    "",
    `${count(answer.sub_reads)} ${answer.sub_reads === 1 ? "call" : "calls"} in ${time(total)}`,
  );
  return [
    el("p", "facts", summary, ...heights, el("span", "legend", ...legend)),
    ...tree(answer.trace),
    el("details", "", el("summary", "", "Result"), el("pre", "", JSON.stringify(answer.result, null, 2))),
  ];
}

/**
 * The calls alone, or their sums if they are too many.
 * @param {Call & Sums} trace
 */
export function tree(trace) {
  if (trace.summed) return sums(trace);
  const calls = flatten(trace, 0);
  const total = calls.reduce((latest, { call }) => Math.max(latest, call.end_us), 1);
  const axis = el("span", "axis", ...["0", time(total / 2), time(total)].map((tick) => el("span", "", tick)));
  const titles = ["Call", "Replica", "Height"].map((title) => el("span", "", title));
  const rows = calls.map(({ call, depth }) => row(call, depth, total));
  return [el("div", "waterfall", el("div", "call heading", ...titles, axis, el("span", "number", "Time")), ...rows)];
}

/** @param {Sums} trace */
export function sums({ methods = [], runs, rounds, steps = 0, queued_us = 0, waited_us = 0 }) {
  const lines = methods.map((sum) => [
    `${sum.service}.${sum.method}`,
    count(sum.calls),
    count(sum.steps),
    sum.rows === undefined ? "" : count(sum.rows),
    sum.self_us === undefined ? "" : time(sum.self_us),
  ]);
  const atLeader = `At its leader: queued for ${time(queued_us)}, then ${time(waited_us)} until its block, with ${count(steps)} steps, ${runs} runs and ${rounds} rounds of calls`;
  return [
    ...(runs === undefined ? [] : [el("p", "quiet", atLeader)]),
    ...(lines.length > 0 ? [grid(["Method", "Calls", "Steps", "Rows", "Own time"], lines)] : []),
  ];
}

/**
 * @param {Call} call
 * @param {number} depth
 * @returns {{call: Call, depth: number}[]}
 */
function flatten(call, depth) {
  return [{ call, depth }, ...call.calls.flatMap((callee) => flatten(callee, depth + 1))];
}

/**
 * @param {Call} call
 * @param {number} depth
 * @param {number} total
 */
function row(call, depth, total) {
  const source = call.moved ? "moved" : call.reused ? "reused" : call.rows > 0 ? "read" : "no rows";
  const element = el(
    "div",
    "call",
    el("span", "name", el("span", "quiet", `${call.service}.`), call.method),
    el("span", "quiet", call.replica ?? ""),
    el("span", "quiet", call.height === undefined ? call.group : `${call.group} #${call.height}`),
    bar(call.error ? "bad" : TONES[source], call.start_us / total, call.end_us / total),
    el("span", "number", time(call.end_us - call.start_us)),
  );
  element.style.setProperty("--depth", String(depth));
  element.title = `${call.service}.${call.method}: ${call.error ?? source} (rows and ranges: ${call.rows})`;
  return element;
}
