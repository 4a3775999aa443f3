import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Batch, StillframeClient } from "../src/index.js";
import { hangUp, mockNode, refuse, reply, type Step } from "./mock.js";

const row = (key: number) => ({ shard: "shop-0", key, value: "ink" });
const deleted = (key: number) => ({ shard: "shop-0", key, deleted: true });
const at = (frame: number, fields: object) =>
  reply(200, JSON.stringify({ ...fields, frame: `${frame}`, token: `t${frame}` }));
const rows = (frame: number, key: number, next: string | null) => at(frame, { rows: [row(key)], next });
const deletion = (frame: number, key: number, more: boolean) => at(frame, { changes: [deleted(key)], more });
const brief = (batch: Batch<unknown, unknown>) => [batch.beginsAgain, batch.changes, batch.exact, batch.position];

async function follow(t: TestContext, position: string | null | undefined, script: Step[]) {
  const node = await mockNode(t, script);
  const client = new StillframeClient({ nodes: [node.url] });
  t.after(() => client.close());
  const asked = () => node.seen.map((each) => each.path?.replace("/v1/tables/shop/all%20items/", ""));
  return { client, follower: client.follow("shop", "all items", position), asked };
}

test("a follower follows the changes between pages, and reads each page at their frame", async (t) => {
  const script = [rows(1, 10, "p2"), deletion(2, 10, true), deletion(3, 11, false), rows(3, 12, null)];
  const { client, follower, asked } = await follow(t, undefined, script);
  const batches = [];
  for await (const batch of follower) {
    batches.push(brief(batch));
    if (batch.exact) {
      break;
    }
  }

  assert.deepEqual(batches, [
    [true, [row(10)], false, "shop/all items/t1.p2"],
    [false, [deleted(10)], false, "shop/all items/t2.p2"],
    [false, [deleted(11), row(12)], true, "shop/all items/t3"],
  ]);
  assert.deepEqual(asked(), ["rows", "changes?token=t1", "changes?token=t2", "rows?token=t3&page=p2"]);
  assert.equal(client.token?.text, "t3");
});

test("a follower resumes among the pages, and keeps them if one frame is lost", async (t) => {
  const script = [hangUp, deletion(2, 10, false), refuse("bad_token"), deletion(3, 10, false), rows(3, 12, null)];
  const { follower, asked } = await follow(t, "shop/all items/t1.p2", script);

  assert.deepEqual(brief(await follower.next()), [false, [deleted(10), row(12)], true, "shop/all items/t3"]);
  assert.deepEqual(asked().slice(-2), ["changes?token=t1", "rows?token=t3&page=p2"]);
});

test("a follower begins again when told to, also after a failure", async (t) => {
  const script = [refuse("bad_token"), refuse("not_found"), refuse("bad_token"), rows(5, 10, null)];
  const { follower } = await follow(t, "shop/all items/t1", script);

  await assert.rejects(follower.next(), { code: "not_found" });
  assert.deepEqual(brief(await follower.next()), [true, [row(10)], true, "shop/all items/t5"]);
});

test("a position that was never stored begins with the rows", async (t) => {
  const { follower, asked } = await follow(t, null, [rows(1, 10, null)]);
  await follower.next();

  assert.deepEqual(asked(), ["rows"]);
});

test("a position that does not name its table begins again", async (t) => {
  for (const position of ["shop/orders/t1", "depot/all items/t1.p2", "t1", "t1.p2"]) {
    const { follower, asked } = await follow(t, position, [rows(5, 10, null)]);

    assert.equal((await follower.next()).beginsAgain, true);
    assert.deepEqual(asked(), ["rows"]);
  }
});

test("text that is no position is refused", async (t) => {
  await assert.rejects(follow(t, "t1&page=x", []), RangeError);
});

test("a page that was fetched ahead in vain fails the next call, and loses nothing", async (t) => {
  const script = [
    rows(1, 10, "p2"),
    deletion(2, 10, false),
    refuse("not_found"),
    deletion(3, 10, false),
    rows(3, 12, null),
  ];
  const { follower } = await follow(t, undefined, script);

  assert.deepEqual(brief(await follower.next()), [true, [row(10)], false, "shop/all items/t1.p2"]);
  await assert.rejects(follower.next(), { code: "not_found" });
  assert.deepEqual(brief(await follower.next()), [false, [deleted(10), row(12)], true, "shop/all items/t3"]);
});
