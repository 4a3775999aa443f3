import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { StillframeClient } from "../src/browser.js";
import { answer, freeze, hangUp, mockNode, refuse, reply, type Step } from "./mock.js";

async function start(t: TestContext, ...script: Step[]) {
  const node = await mockNode(t, script);
  return { node, client: new StillframeClient({ nodes: [node.url] }) };
}

test("with fetch, a lost update is sent again under its key, and its token is kept", async (t) => {
  const { node, client } = await start(t, hangUp, answer(7, "9007199254740993"));

  assert.equal((await client.update("shop", "buy", 1)).result, 9007199254740993n);
  assert.equal(new Set(node.header("idempotency-key")).size, 1);
  await client.read("shop", "item");
  assert.equal(node.header("stillframe-token").at(-1), "t7");
});

test("with fetch, which may have sent it twice, a refused update is settled", async (t) => {
  const { client } = await start(
    t,
    refuse("not_found"),
    answer(7, "1"),
    refuse("not_found"),
    reply(200, '{"ran":false}'),
  );

  assert.equal((await client.update("shop", "buy", 1)).result, 1);
  await assert.rejects(client.update("shop", "buy", 1), { code: "not_found" });
});

test("with fetch, an update that is never answered is in doubt", async (t) => {
  const { client } = await start(t, freeze);

  await assert.rejects(client.update("shop", "buy", 1, { deadlineMs: 50 }), { code: "outcome_unknown" });
});

test("a page is told that it cannot choose an authority", () => {
  assert.throws(() => new StillframeClient({ nodes: ["https://127.0.0.1"], authority: "text" }), /gateway/);
});
