import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type CallError, StillframeClient } from "../src/index.js";
import { answer, mockNode, refuse, reply, type Step, verdict } from "./mock.js";

const NOT_RUN = reply(200, '{"ran":false}');
const BAD = verdict({ error: { code: "bad_request", message: "no such field" } }, 400);
const TOO_LARGE = verdict({ error: { code: "bad_request", message: "too large" } }, 413);
const DENIED = verdict({ error: { code: "unauthorized", message: "no such key" } }, 401);
const REJECTED = verdict({ error: { code: "rejected", message: "taken" }, frame: "12", token: "t12" });
const MISDIRECTED: Step = (response) => {
  response.removeHeader("Keep-Alive");
  verdict({ error: { code: "unavailable", message: "the ticket is used" } }, 421)(response);
};
const BUSY: Step = (response) => (response.req.url?.includes("settle") ? NOT_RUN : refuse("overloaded"))(response);

async function behindProxy(t: TestContext, script: Step[], key = "secret") {
  const proxy = await mockNode(t, script);
  proxy.direct = false;
  const client = new StillframeClient({ nodes: [proxy.url], key });
  const update = () =>
    client.update("kv", "add", 5, { idempotencyKey: "k", deadlineMs: 2_000 }).then(
      ({ result }) => `${result}`,
      (error: CallError) => error.code,
    );
  return { proxy, client, update };
}

const CASES: [string, Step[], string][] = [
  ["whose earlier try ran", [DENIED, answer(7, "1")], "1"],
  ["whose earlier try was rejected", [BAD, REJECTED], "rejected"],
  ["that cannot be settled", [BAD, reply(502, "<html>"), refuse("unavailable")], "outcome_unknown"],
  ["for overload", [BUSY], "overloaded"],
  ["that every node gives alike", [BAD], "bad_request"],
];

for (const [name, script, outcome] of CASES) {
  test(`a refusal through a proxy ${name} ends in ${outcome}`, async (t) => {
    assert.equal(await (await behindProxy(t, script)).update(), outcome);
  });
}

test("a settled refusal is reported, and the same key then makes another call", async (t) => {
  const { proxy, client, update } = await behindProxy(t, [BAD, NOT_RUN, answer(7, "1")]);
  client.observe({ frame: "1", text: "t1" });
  assert.deepEqual([await update(), await update()], ["bad_request", "1"]);
  const sent = proxy.seen.map(({ path, body }) => `${path} ${body}`);
  assert.deepEqual(sent, ["/v1/update/kv/add 5", "/v1/settle/kv/add 5", "/v1/update/kv/add 5"]);
  assert.deepEqual(proxy.header("idempotency-key"), ["k", "k", "k"]);
  assert.deepEqual(proxy.header("stillframe-token"), ["t1", undefined, "t1"]);
  const [first, settled, next] = proxy.header("stillframe-call");
  assert.equal(first, settled);
  assert.notEqual(first, next);
});

test("a call whose date is refused gets a new name, and is settled by that", async (t) => {
  const outdated = verdict({ error: { code: "conflict", message: "ends with @0123456789abcdef:5000000000" } }, 409);
  const { proxy, update } = await behindProxy(t, [outdated, BAD, NOT_RUN]);
  assert.equal(await update(), "bad_request");
  const [first, second, settled] = proxy.header("stillframe-call");
  assert.match(`${first}`, /@:\d{16}$/);
  assert.match(`${second}`, /@0123456789abcdef:488\d{7}$/);
  assert.equal(settled, second);
});

test("but that settles nothing if its first name may yet be taken", async (t) => {
  const message = "this call is dated ahead: @0123456789abcdef:5000000000";
  const { update } = await behindProxy(t, [verdict({ error: { code: "conflict", message } }, 409), BAD, NOT_RUN]);
  assert.equal(await update(), "outcome_unknown");
});

test("a wrong key is found before any update is sent", async (t) => {
  const { proxy, update } = await behindProxy(t, [DENIED]);
  assert.equal(await update(), "outcome_unknown");
  proxy.check = DENIED;
  assert.deepEqual([await update(), await update()], ["unauthorized", "unauthorized"]);
  assert.equal(proxy.seen.length, 2);
});

test("a key that the proxy adds is checked once it has left a doubt", async (t) => {
  const unsettled = verdict({ error: { code: "unauthorized", message: "that key cannot settle" } }, 401);
  const { proxy, update } = await behindProxy(t, [DENIED, unsettled], "");
  proxy.check = DENIED;
  assert.deepEqual([await update(), await update()], ["outcome_unknown", "unauthorized"]);
  assert.equal(proxy.seen.length, 2);
});

test("a missing key stays unauthorized", async (t) => {
  assert.equal(await (await behindProxy(t, [DENIED], "")).update(), "unauthorized");
});

test("an argument that is too large is settled without it", async (t) => {
  const { proxy, update } = await behindProxy(t, [TOO_LARGE, NOT_RUN]);
  assert.equal(await update(), "bad_request");
  assert.equal(proxy.seen[1]?.body, "");
});

test("a service's refusal needs no settling", async (t) => {
  const { proxy, update } = await behindProxy(t, [REJECTED]);
  assert.equal(await update(), "rejected");
  assert.deepEqual(proxy.header("stillframe-ticket"), [undefined]);
});

test("a refusal whose ticket was taken needs no settling, and no ticket is used twice", async (t) => {
  const { proxy, update } = await behindProxy(t, [BAD]);
  proxy.direct = true;
  assert.deepEqual([await update(), await update()], ["bad_request", "bad_request"]);
  assert.deepEqual(proxy.header("stillframe-ticket"), ["0", "1"]);
  await Promise.all(Array.from({ length: 20 }, update));
  assert.equal(proxy.seen.length, 22);
  assert.equal(new Set(proxy.header("stillframe-ticket")).size, 22);
});

test("a proxy that passes on tickets, and sends a request twice, is not taken for a node", async (t) => {
  const { proxy, update } = await behindProxy(t, [MISDIRECTED, BAD, answer(7, "1")]);
  proxy.direct = true;
  assert.equal(await update(), "1");
  assert.deepEqual(proxy.header("stillframe-ticket"), ["0", undefined, undefined]);
  assert.equal(proxy.seen.at(-1)?.path, "/v1/settle/kv/add");
});
