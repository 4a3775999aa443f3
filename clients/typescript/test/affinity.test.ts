import assert from "node:assert/strict";
import { test } from "node:test";
import { keyOf } from "../src/affinity.js";
import { Nodes } from "../src/nodes.js";

function clientOf(readers: string, near = "") {
  const clock = { nowMs: 1_000 };
  const nodes = new Nodes(["voter"], 0, () => clock.nowMs, "here");
  nodes.learn([...readers].map((url) => ({ url, reader: true, zone: near.includes(url) ? "here" : "far" })));
  const readersOf = (keys: number) => Array.from({ length: keys }, (_, key) => nodes.pickFor(String(key)).url);
  return { clock, nodes, readersOf };
}

test("every client sends a key to the same reader, in either language", () => {
  assert.equal(clientOf("abcd").readersOf(16).join(""), "acabbccdddbdbbcb");
  assert.equal(clientOf("dbca").readersOf(16).join(""), "acabbccdddbdbbcb");
});

test("a hot key spills, so that no reader gets much over its share", () => {
  const { nodes } = clientOf("abcd");
  const picked = Array.from({ length: 8_000 }, (_, read) => nodes.pickFor(read % 5 < 2 ? "hot" : `key${read}`).url);
  for (const reader of "abcd") {
    assert.ok(picked.filter((url) => url === reader).length < 2_400);
  }
});

test("only the keys of a silent reader move", () => {
  const usual = clientOf("abcd").readersOf(40);
  const { nodes, readersOf } = clientOf("abcd");
  nodes.silent(nodes.pick());
  for (const [key, url] of readersOf(40).entries()) {
    assert.ok(usual[key] === "a" ? url !== "a" : url === usual[key]);
  }
});

test("keys are shared within the client's zone, unless a reader there is full", () => {
  const { nodes, readersOf } = clientOf("abcd", "ab");
  assert.deepEqual(new Set(readersOf(100)), new Set("ab"));
  nodes.refusedRead(nodes.pick());
  assert.deepEqual(new Set(readersOf(100)), new Set("bcd"));
});

test("a reader that has restarted gets its keys by degrees", () => {
  const { clock, nodes, readersOf } = clientOf("abcd");
  const share = () => readersOf(3_200).filter((url) => url === "a").length;
  const restarted = nodes.pick();
  nodes.unreachable(restarted);
  clock.nowMs += 5_000;
  nodes.served(restarted);
  assert.ok(share() < 100);
  clock.nowMs += 6_000;
  assert.ok(share() > 700);
});

test("a key is the JSON of a field or of the whole argument, for a minute after a reader has listed it", () => {
  const { clock, nodes } = clientOf("ab");
  assert.equal(nodes.keyOf("shop/page", '{"item":42}'), undefined);
  nodes.learnKeys({ "shop/page": "item", "shop/find": "" });
  nodes.learnKeys(undefined);
  assert.equal(nodes.keyOf("shop/page", '{"user":{"item":1},"item":9007199254740993}'), "9007199254740993");
  assert.equal(nodes.keyOf("shop/find", '"lamp"'), '"lamp"');
  for (const keyless of ["{}", '{"item":null}', "null", "7"]) {
    assert.equal(nodes.keyOf("shop/page", keyless), undefined);
  }
  assert.equal(nodes.keyOf("shop/other", '{"item":42}'), undefined);
  clock.nowMs += 61_000;
  nodes.learnKeys(undefined);
  assert.equal(nodes.keyOf("shop/find", '"lamp"'), undefined);
});

test("a key's field that the argument lacks is no key, also if every object inherits that name", () => {
  const keys = { "shop/parts": "constructor" };
  assert.equal(keyOf(keys, "shop/parts", "{}"), undefined);
  assert.equal(keyOf(keys, "shop/parts", '{"constructor":"acme"}'), '"acme"');
});
