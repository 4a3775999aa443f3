import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { CallError, StillframeClient } from "../src/index.js";
import { BulkLoad } from "../src/load.js";
import { answer, mockNode, refuse, type Step, verdict } from "./mock.js";

const DONE = answer(1, "null");

function shards(list: string, code = "not_found"): Step {
  return verdict({ error: { code, message: `books: the shards of its rows are [${list}]` } });
}

const unsharded: Step = (response) => (response.req.url?.includes("/read/") ? shards("") : DONE)(response);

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

test("a load sends a batch that is over budget in halves, and names a row that is so by itself", async (t) => {
  const seen = await load(t, [shards(""), refuse("over_budget"), DONE], [1, 2, 3]);
  assert.deepEqual(seen.slice(1), ["books [1,2,3]", "books [1]", "books [2,3]"]);
  await assert.rejects(load(t, [shards(""), refuse("over_budget")], [1, 2]), /over_budget: row 0: /);
});

test("a load names a bad row by its place in the whole load", async (t) => {
  const bad = verdict({ error: { code: "bad_request", message: "books: [7].copies: expected [7]" } });
  await assert.rejects(load(t, [shards(""), DONE, bad], Array(2_010).fill(1)), {
    reason: "books: [2007].copies: expected [7]",
  });
});

test("a load bounds its batches by rows and by bytes", async (t) => {
  assert.equal((await load(t, [unsharded], Array(4_001).fill(1))).length, 2 * 3);
  assert.equal((await load(t, [unsharded], Array(3).fill("x".repeat(300_000)))).length, 2 * 3);
});

test("a load fails with the service's refusal", async (t) => {
  await assert.rejects(load(t, [shards("0"), refuse("rejected")], [1]), { code: "rejected" });
});

test("a load asks for the shards with a read, which can store nothing however late or often it arrives", async (t) => {
  const node = await mockNode(t, [shards("1"), DONE]);
  await new StillframeClient({ nodes: [node.url] }).load("books", "load", [1]);
  assert.deepEqual(
    node.seen.map(({ path }) => path),
    ["/v1/read/books/load", "/v1/update/books-1/load"],
  );
  assert.match(`${node.header("idempotency-key")[1]}`, /^stillframe-load-./);
});

test("a load takes no constructor's error, and no short list, for the shards of its rows", async (t) => {
  await assert.rejects(load(t, [shards("0", "bad_request"), DONE], [1]), { code: "bad_request" });
  await assert.rejects(load(t, [shards("0"), DONE], [1, 2]), /1 shards for 2 rows/);
});

test("a load does not send again under a new key what may have been stored", async (t) => {
  const script = [shards("0"), refuse("outcome_unknown"), refuse("not_found"), shards("1"), DONE];
  await assert.rejects(load(t, script, [1]), { code: "outcome_unknown" });
});

test("a load's update has time for its upload", async (t) => {
  const late = refuse("deadline");
  const node = await mockNode(t, [shards(""), late, late, late, late, DONE]);
  await new StillframeClient({ nodes: [node.url] }).load("books", "load", ["x".repeat(500_000)]);
  assert.equal(node.header("stillframe-deadline-ms").at(-1), "14400");
});

test("a batch whose read came too late is read again with more time, and sent a shard at a time", async () => {
  const deadlines: (number | undefined)[] = [];
  let underWay = 0;
  const read = async (_: string, deadlineMs?: number) => {
    throw deadlines.push(deadlineMs) === 1
      ? new CallError("deadline", "no answer", undefined)
      : new CallError("not_found", "the shards of its rows are [0,1]", undefined);
  };
  const update = async () => {
    assert.equal(++underWay, 1);
    await setImmediate();
    underWay--;
  };
  assert.equal(await new BulkLoad("books", read, update).run(Array(2).fill("x".repeat(200_000))), 2);
  assert.ok(Number(deadlines[1]) > 150_000);
});
