/** @import {Survey} from "./api.js" */
import { nodesOf } from "./api.js";
import { bar, count, el, show } from "./dom.js";
import { TROUBLING_LAG_MS } from "./groups.js";
import { Traffic } from "./traffic.js";

const SVG = "http://www.w3.org/2000/svg";
const HISTORY = 60;
const MOST_RANKED = 10;

const traffic = new Traffic();

/** @type {Map<string, number[]>} */
const histories = new Map();

/**
 * Shows the whole cluster's figures, its hottest services and its refusals.
 * @param {Survey} survey
 */
export function showOverview(survey) {
  traffic.add(survey);
  const nodes = nodesOf(survey).filter(({ id, node }) => id === node);
  const ready = nodes.filter((node) => node.vitals?.ready).length;
  const lag = Math.max(0, ...nodesOf(survey).map((node) => node.vitals?.lag_ms ?? 0));
  const answered = traffic.perSecond(({ reads, updates }) => ({ reads, updates }));
  const refused = [...traffic.perSecond((vitals) => vitals.failures).values()].reduce((sum, rate) => sum + rate, 0);
  show(
    "tiles",
    tile("Nodes ready", ready, ` of ${nodes.length}`, ready === nodes.length ? "good" : "bad"),
    tile("Reads a second", answered.get("reads") ?? 0, "", "blue"),
    tile("Updates a second", answered.get("updates") ?? 0, "", "violet"),
    tile("Refusals a second", refused, "", refused > 0 ? "warn" : "quiet"),
    tile("Worst lag", lag, " ms", lag < TROUBLING_LAG_MS ? "good" : "warn"),
  );
  show(
    "services",
    ...ranking(
      traffic.perSecond((vitals) => vitals.calls),
      "blue",
      "No calls just now.",
    ),
  );
  show(
    "refusals",
    ...ranking(
      traffic.totals((vitals) => vitals.failures),
      "warn",
      "None.",
    ),
  );
}

/**
 * @param {string} label
 * @param {number} value
 * @param {string} unit
 * @param {string} tone
 */
function tile(label, value, unit, tone) {
  const history = [...(histories.get(label) ?? []), value].slice(-HISTORY);
  histories.set(label, history);
  const figure = el("span", "", el("strong", "", count(value)), el("span", "quiet", unit));
  return el("div", "panel tile", el("span", "quiet", label), figure, sparkline(history, tone));
}

/**
 * @param {number[]} values
 * @param {string} tone
 */
function sparkline(values, tone) {
  const top = Math.max(1, ...values);
  const line = document.createElementNS(SVG, "polyline");
  line.setAttribute("points", values.map((value, i) => `${i},${1 - value / top}`).join(" "));
  const svg = document.createElementNS(SVG, "svg");
  svg.setAttribute("viewBox", `0 0 ${Math.max(1, values.length - 1)} 1`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.classList.add(tone);
  svg.append(line);
  return svg;
}

/**
 * @param {Map<string, number>} values
 * @param {string} tone
 * @param {string} ifEmpty
 */
function ranking(values, tone, ifEmpty) {
  const ranked = [...values].filter(([, value]) => value > 0).sort(([, a], [, b]) => b - a);
  const top = ranked[0]?.[1];
  if (!top) return [el("p", "quiet", ifEmpty)];
  return ranked
    .slice(0, MOST_RANKED)
    .map(([name, value]) =>
      el("div", "rank", el("span", "name", name), bar(tone, 0, value / top), el("span", "number", count(value))),
    );
}
