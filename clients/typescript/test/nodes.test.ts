import assert from "node:assert/strict";
import { test } from "node:test";
import { Nodes } from "../src/nodes.js";

function threeNodes() {
  const clock = { nowMs: 0 };
  const nodes = new Nodes([..."abc"], 0, () => clock.nowMs);
  const picks = (count: number) => Array.from({ length: count }, () => nodes.pick().url).join("");
  return { clock, nodes, picks };
}

test("takes nodes in turn", () => {
  assert.equal(threeNodes().picks(6), "abcabc");
});

test("a silent node is tried by one call at ever longer intervals", () => {
  const { clock, nodes, picks } = threeNodes();
  const a = nodes.pick();
  for (const penaltyMs of [1_000, 2_000, 4_000, 8_000, 16_000, 16_000]) {
    nodes.silent(a);
    clock.nowMs += penaltyMs - 1;
    assert.equal(picks(4), "bcbc");
    clock.nowMs += 1;
    assert.equal(picks(7), "abcbcbc");
  }
  nodes.served(a);
  assert.equal(picks(3), "abc");
});

test("a refusing node is tried every second", () => {
  const { clock, nodes, picks } = threeNodes();
  const a = nodes.pick();
  for (let i = 0; i < 3; i++) {
    nodes.refused(a);
    assert.equal(picks(4), "bcbc");
    clock.nowMs += 1_000;
    assert.equal(picks(1), "a");
  }
});

test("when all have failed, each still gets its turn", () => {
  const { clock, nodes } = threeNodes();
  for (const name of "abcabc") {
    const node = nodes.pick();
    assert.equal(node.url, name);
    nodes.silent(node);
    clock.nowMs++;
  }
});

test("readers take all calls by weight while any is well", () => {
  const { nodes, picks } = threeNodes();
  nodes.learn([{ url: "a" }, { url: "x", reader: true, weight: 2 }, { url: "y", reader: true }]);
  assert.equal(picks(6), "xyxxyx");
  nodes.overloaded(nodes.pick());
  nodes.silent(nodes.pick());
  assert.equal(picks(3), "xxx");
  nodes.refused(nodes.pick());
  assert.deepEqual([...picks(3)].sort(), ["a", "b", "c"]);
});

test("only a few nodes stand in for the readers, until those stay away", () => {
  const { clock, nodes, picks } = threeNodes();
  nodes.learn([{ url: "d" }, { url: "e" }, { url: "x", reader: true }]);
  const reader = nodes.pick();
  nodes.refused(reader);
  nodes.overloaded(nodes.pick());
  assert.deepEqual(new Set(picks(12)), new Set("abc"));
  clock.nowMs += 5_000;
  nodes.refused(reader);
  assert.deepEqual(new Set(picks(12)), new Set("abcde"));
});

test("the readers of the client's zone take all calls, unless they are silent or full", () => {
  let nowMs = 1_000;
  const nodes = new Nodes(["a"], 0, () => nowMs, "east");
  const picked = () => new Set(Array.from({ length: 4 }, () => nodes.pick().url));
  nodes.learn([
    { url: "a", zone: "east" },
    { url: "x", reader: true, zone: "west" },
    { url: "y", reader: true, zone: "east" },
  ]);
  assert.deepEqual(picked(), new Set("y"));

  const near = nodes.pick();
  nodes.refusedRead(near);
  assert.deepEqual(picked(), new Set("xy"));
  nowMs += 100;
  assert.deepEqual(picked(), new Set("y"));

  nodes.silent(near);
  assert.deepEqual(picked(), new Set("x"));
});

test("a reader that has restarted is soon found, and gets its share by degrees while another can take the rest", () => {
  const { clock, nodes, picks } = threeNodes();
  const share = () => picks(320).replaceAll("y", "").length;
  nodes.learn([
    { url: "x", reader: true },
    { url: "y", reader: true },
  ]);
  const restarted = nodes.pick();
  for (let second = 0; second < 20; second++) {
    nodes.unreachable(restarted);
    clock.nowMs += 1_000;
    assert.equal(share(), 1);
  }
  nodes.served(restarted);
  assert.equal(share(), 10);
  clock.nowMs += 3_000;
  assert.equal(share(), 40);
  nodes.unreachable(nodes.pick());
  assert.equal(picks(4), "xxxx");
});
