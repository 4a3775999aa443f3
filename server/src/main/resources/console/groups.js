/** @import {Group, Replica, Survey} from "./api.js" */
import { bar, count, el, show } from "./dom.js";

/** An idle group seals every 250 ms, so a lag of about that is no trouble. */
export const TROUBLING_LAG_MS = 1000;

/** @param {Survey} survey */
export function showGroups({ groups, readers, shared_nodes }) {
  const others = [...nodesCard("Nodes", "shared", shared_nodes), ...nodesCard("Readers", "no vote", readers)];
  show("groups", ...groups.map(card), ...others);
}

/**
 * A card, or none if there are no such nodes.
 * @param {string} name
 * @param {string} remark
 * @param {Replica[]} nodes
 */
function nodesCard(name, remark, nodes) {
  const ready = nodes.filter((node) => node.vitals?.ready).length;
  const health = el("span", `health ${ready === nodes.length ? "good" : "warn"}`, `${ready} ready`);
  const title = el("h2", "", name, health, el("small", "", remark));
  return nodes.length > 0 ? [el("article", "panel", title, ...nodes.map(row), ...warningsOf(nodes))] : [];
}

/** @param {Replica[]} nodes */
function warningsOf(nodes) {
  return nodes.flatMap(({ id, vitals }) => vitals?.warnings.map((text) => el("p", "warn", `${id}: ${text}`)) ?? []);
}

/** @param {Group} group */
function card(group) {
  const term = termOf(group.nodes);
  const [health, tone] = healthOf(group);
  const shards = el("p", "shards", group.shards.join(", ") || "No services");
  const title = el("h2", "", group.name, el("span", `health ${tone}`, health), el("small", "", `term ${term}`));
  return el("article", "panel", title, ...group.nodes.map(row), ...warningsOf(group.nodes), shards);
}

/**
 * @param {Group} group
 * @returns {[string, string]}
 */
function healthOf({ nodes }) {
  if (nodes.some((node) => node.vitals?.stopped)) return ["stopped for good", "warn"];
  if (2 * nodes.filter((node) => node.vitals).length <= nodes.length) return ["no majority answers", "bad"];
  // A dead leader's last answer is kept for a moment, and has an older term than its successor's.
  const current = nodes.map(({ vitals }) => (vitals?.term === termOf(nodes) ? vitals : undefined));
  if (!current.some((vitals) => vitals?.role === "leader")) return ["no leader", "bad"];
  const leaders = nodes.filter((node) => node.vitals?.role === "leader").length;
  return leaders === 1 && nodes.every((node) => node.vitals?.ready) ? ["healthy", "good"] : ["degraded", "warn"];
}

/** @param {Replica[]} nodes */
function termOf(nodes) {
  return Math.max(0, ...nodes.map((node) => node.vitals?.term ?? 0));
}

/** @param {Replica} replica */
function row({ node, reader, vitals }) {
  if (!vitals) return el("div", "node", el("span", "", node), el("span", "dot bad", "no answer"));
  const tone = !vitals.ready ? "warn" : vitals.role === "leader" ? "good" : "quiet";
  const role = reader && ["follower", "shared"].includes(vitals.role) ? "reader" : vitals.role;
  const height = el("span", "number", ["reader", "shared", "spare"].includes(vitals.role) ? "" : `#${vitals.height}`);
  height.title = "Certified height";
  const lag = el("span", "number quiet", `${count(vitals.lag_ms)} ms`);
  lag.title = "Lag behind the cluster clock";
  const lagBar = bar(vitals.lag_ms < TROUBLING_LAG_MS ? "good" : "warn", 0, vitals.lag_ms / TROUBLING_LAG_MS);
  return el("div", "node", el("span", "", node), el("span", `dot ${tone}`, role), height, lagBar, lag);
}
