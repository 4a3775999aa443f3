// The replies are those of a proxy that drops tokens, or that answers from a cache.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { StillframeClient } from "../src/index.js";
import { answer, mockNode, reply, type Step, verdict } from "./mock.js";

const BRIEF = { deadlineMs: 600 };
const REJECTED_AT_8 = verdict({ error: { code: "rejected", message: "taken" }, frame: "8", token: tokenOf(8) });

function tokenOf(frame: number): string {
  const bytes = Buffer.alloc(24, 1);
  bytes.writeBigInt64BE(BigInt(frame), 1);
  return bytes.toString("base64url");
}

function at(frame: number, seen: number, fields: object): Step {
  return reply(200, JSON.stringify({ ...fields, frame: `${frame}`, token: tokenOf(seen) }));
}

async function havingSeenFrame9(t: TestContext, script: Step[]) {
  const node = await mockNode(t, script);
  const client = new StillframeClient({ nodes: [node.url] });
  t.after(() => client.close());
  client.observe({ frame: "9", text: tokenOf(9) });
  return { node, client };
}

test("a read takes no answer or refusal from before its token", async (t) => {
  const { client } = await havingSeenFrame9(t, [answer(8, "1"), REJECTED_AT_8, answer(9, "2")]);

  assert.equal((await client.read("shop", "get")).result, 2);
});

test("if there is no other, the call fails", async (t) => {
  const { client } = await havingSeenFrame9(t, [answer(8, "1")]);

  await assert.rejects(client.read("shop", "get", null, BRIEF), { code: /unavailable|deadline/ });
  await assert.rejects(client.update("shop", "put", null, BRIEF), { code: "outcome_unknown" });
  assert.equal(client.token?.frame, "9");
});

test("a retried update may have an older frame, but no older token", async (t) => {
  const { client } = await havingSeenFrame9(t, [at(5, 5, { result: 1 }), REJECTED_AT_8, at(5, 9, { result: 2 })]);

  assert.equal((await client.update("shop", "put")).result, 2);
});

function obeying(obeyed: string, step: Step): Step {
  return (response) => step(response.setHeader("Stillframe-Obeyed", obeyed));
}

test("a read takes only a reply that obeyed its consistency and token", async (t) => {
  const end = tokenOf(9).slice(-8);
  const { client } = await havingSeenFrame9(t, [
    obeying(`frame,${end},`, answer(9, "1")),
    obeying("fresh,,", answer(9, "1")),
    obeying(`fresh,${end},`, answer(9, "2")),
  ]);

  assert.equal((await client.read("shop", "get", null, { consistency: "fresh" })).result, 2);
});

test("an update takes no reply that was kept for another key", async (t) => {
  const start = `fresh,${tokenOf(9).slice(-8)}`;
  const { client } = await havingSeenFrame9(t, [
    obeying(`${start},first`, answer(9, "1")),
    obeying(`${start},second`, answer(9, "2")),
  ]);

  assert.equal((await client.update("shop", "put", null, { idempotencyKey: "second" })).result, 2);
});

test("an update that ran without its key is not sent again", async (t) => {
  const { node, client } = await havingSeenFrame9(t, [obeying("fresh,,", answer(9, "1"))]);

  await assert.rejects(client.update("shop", "put"), { code: "outcome_unknown" });
  assert.equal(node.seen.length, 1);
});

test("only a plain read takes a reply that repeats nothing", async (t) => {
  const bare =
    (step: Step): Step =>
    (response) => {
      response.removeHeader("Stillframe-Obeyed");
      step(response);
    };
  const script = [
    bare(answer(9, "1")),
    bare(answer(9, "2")),
    answer(9, "3"),
    bare(answer(9, "4")),
    bare(REJECTED_AT_8),
  ];
  const { node, client } = await havingSeenFrame9(t, script);

  assert.equal((await client.read("shop", "get")).result, 1);
  assert.equal((await client.read("shop", "get", null, { consistency: "fresh" })).result, 3);
  await assert.rejects(client.update("shop", "put"), { code: "outcome_unknown" });
  await assert.rejects(client.update("shop", "put"), { code: "outcome_unknown" });
  assert.equal(node.seen.length, 5);
});

test("a follower takes only the changes and the page that it asked for", async (t) => {
  const { node, client } = await havingSeenFrame9(t, [
    at(4, 4, { changes: [] }),
    at(7, 7, { changes: [], since: "7" }),
    at(6, 6, { changes: [], since: "5" }),
    at(7, 7, { rows: [], next: null }),
    at(6, 6, { rows: [], next: null }),
  ]);

  assert.equal((await client.follow("shop", "items", `shop/items/${tokenOf(5)}.p2`).next()).token.frame, "6");
  assert.equal(node.seen.length, 5);
});
