import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { StillframeClient } from "../src/index.js";
import { answer, mockNode, refuse, type Step, verdict } from "./mock.js";

const DONE = answer(1, "null");

function shards(list: string): Step {
  return verdict({ error: { code: "bad_request", message: `books: the shards of its rows are [${list}]` } });
}

async function load(t: TestContext, script: Step[], rows: unknown[]): Promise<string[]> {
  const node = await mockNode(t, script);
  const client = new StillframeClient({ nodes: [node.url] });
  t.after(() => client.close());
  assert.equal(await client.load("books", "load", rows), rows.length);
  return node.seen.map(({ path, body }) => `${path?.split("/")[3]} ${body}`);
}

test("a load sends each shard its own rows, in order", async (t) => {
  const seen = await load(t, [shards("1,0,1"), DONE], ["a", 2n ** 60n, "c"]);
  assert.deepEqual(seen.slice(1).sort(), ["books-0 [1152921504606846976]", 'books-1 ["a","c"]']);
});

test("a load sorts rows anew when their shard has gone", async (t) => {
  const seen = await load(t, [shards("3,3"), refuse("not_found"), shards("1,1"), DONE], [1, 2]);
  assert.deepEqual(seen, ["books [1,2]", "books-3 [1,2]", "books [1,2]", "books-1 [1,2]"]);
});

test("a load bounds its batches by rows and by bytes", async (t) => {
  assert.equal((await load(t, [DONE], Array(4_001).fill(1))).length, 3);
  assert.equal((await load(t, [DONE], Array(3).fill("x".repeat(300_000)))).length, 3);
});

test("a load fails with the service's refusal", async (t) => {
  await assert.rejects(load(t, [shards("0"), refuse("rejected")], [1]), { code: "rejected" });
});
