/** @import {Survey, Vitals} from "../../server/src/main/resources/console/api.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Traffic } from "../../server/src/main/resources/console/traffic.js";

/**
 * @param {([number, number] | null)[]} answers each node's clock in seconds, and its total of calls to `auth`
 * @returns {Survey}
 */
function survey(...answers) {
  const nodes = answers.map((answer, i) => ({
    id: `g0-r${i}`,
    node: `g0-r${i}`,
    reader: false,
    vitals: answer
      ? /** @type {Vitals} */ (/** @type {unknown} */ ({ at_us: answer[0] * 1e6, calls: { auth: answer[1] } }))
      : undefined,
  }));
  return {
    node: "g0-r0",
    applications: {},
    groups: [{ name: "g0", shards: [], nodes }],
    readers: [],
    shared_nodes: [],
  };
}

/** @param {Survey[]} surveys */
function rate(...surveys) {
  const traffic = new Traffic();
  for (const each of surveys) traffic.add(each);
  return traffic.perSecond((vitals) => vitals.calls).get("auth");
}

test("rates add up, each by its own node's clock", () => {
  assert.equal(rate(survey([10, 100], [500, 0]), survey([12, 120], [501, 5])), 15);
});

test("a node's first answer, a restart or a silence makes no spike", () => {
  assert.equal(rate(survey([10, 9000])), 0);
  assert.equal(rate(survey([10, 9000]), survey([1, 3]), survey([2, 7])), 4);
  assert.equal(rate(survey([10, 0], [10, 0]), survey([11, 1], [11, 50]), survey([12, 2], null)), 1);
});
