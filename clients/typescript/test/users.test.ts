import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { StillframeClient, type UserToken } from "../src/browser.js";
import { answer, hangUp, MockStream, mockNode, type Step, streams, verdict } from "./mock.js";

const EXPIRED = { error: { code: "unauthorized", message: "the token has expired" } };
const expired = verdict(EXPIRED, 401);
const jwt = (sub: string, signature: unknown, aud?: unknown) =>
  `e30.${Buffer.from(JSON.stringify({ sub, aud })).toString("base64url")}.${signature}`;

function renewing(): UserToken {
  let renewals = 0;
  return async (renew) => jwt("ann", renew ? ++renewals : renewals);
}

async function start(t: TestContext, userToken: UserToken, ...script: Step[]) {
  const node = await mockNode(t, script);
  const client = new StillframeClient({ nodes: [node.url], userToken });
  t.after(() => client.close());
  return { node, client, signatures: () => node.header("authorization").map((each) => `${each}`.split(".")[2]) };
}

test("a refused token is renewed, and the update goes on under its key", async (t) => {
  const { node, client, signatures } = await start(t, renewing(), expired, answer(1, "true"));

  assert.equal((await client.update("shop", "buy")).result, true);
  assert.deepEqual(signatures(), ["0", "1"]);
  assert.equal(new Set(node.header("idempotency-key")).size, 1);
});

test("a token that is refused again ends a read and a watch", async (t) => {
  const { client, signatures } = await start(t, renewing(), expired);

  await assert.rejects(client.read("shop", "item"), { code: "unauthorized" });
  await assert.rejects(client.watch("shop", "item").next(), { code: "unauthorized" });
  assert.deepEqual(signatures(), ["0", "1", "1", "2"]);
});

test("a watch outlives its tokens, and is not stale for that", async (t) => {
  const [first, second] = [new MockStream(), new MockStream()];
  const { client, signatures } = await start(t, renewing(), first.step, second.step, streams(2, "newer"));
  const watch = client.watch("shop", "item");
  void first.answers(1, ["ink"]);
  await watch.next();
  void first.send("error", EXPIRED);
  void second.answers(1, ["ink"]).then(() => second.send("error", EXPIRED));

  assert.equal((await watch.next()).value.result, "newer");
  assert.deepEqual(signatures(), ["0", "1", "2"]);
});

test("an update in doubt is not sent again as another user", async (t) => {
  const started = await start(
    t,
    (): string => jwt(started.node.seen.length === 0 ? "ann" : "bob", 0),
    hangUp,
    answer(1, "1"),
  );

  await assert.rejects(started.client.update("shop", "buy"), { code: "outcome_unknown", reason: /another user/ });
  assert.equal(started.node.seen.length, 1);
});

test("nor for another audience, which may be another key's", async (t) => {
  const audiences = ["shop", ["shop"], "shop-2"];
  const token = (): string => jwt("ann", 0, audiences[started.node.seen.length]);
  const started = await start(t, token, hangUp, hangUp, answer(1, "1"));

  await assert.rejects(started.client.update("shop", "buy"), { code: "outcome_unknown", reason: /another user/ });
  assert.equal(started.node.seen.length, 2);
});

test("but a token may add audiences, or drop them again", async (t) => {
  const audiences = [["shop", "mail"], "shop", ["shop", "shop"], ["reports", "shop"], ["reports"]];
  const token = (): string => jwt("ann", 0, audiences[started.node.seen.length]);
  const started = await start(t, token, answer(1, "1"));

  for (let call = 0; call < 4; call++) {
    assert.equal((await started.client.read("shop", "cart")).result, 1);
  }
  await assert.rejects(started.client.read("shop", "cart"), { code: "unauthorized", message: /another user/ });
});

test("nothing is sent for a user who has signed out, or whose token does not come", async (t) => {
  for (const [userToken, code] of [
    [() => null, "unauthorized"],
    [() => Promise.reject(new Error("offline")), "unavailable"],
    [() => new Promise<string>(() => {}), "unavailable"],
  ] as const) {
    const { node, client } = await start(t, userToken, answer(1, "1"));

    await assert.rejects(client.update("shop", "buy", null, { deadlineMs: 60 }), { code });
    assert.deepEqual(node.seen, []);
  }
});

test("a watch over the user's limit fails, and the others go on", async (t) => {
  const tooMany = verdict({ error: { code: "overloaded", reason: "user_watches" } }, 429);
  const { node, client } = await start(t, renewing(), streams(1, "ink"), tooMany, tooMany, streams(2, "newer"));
  const kept = client.watch("shop", "kept");
  await kept.next();

  await assert.rejects(client.watch("shop", "excess").next(), { code: "overloaded" });
  for await (const { result } of kept) {
    if (result === "newer") {
      break;
    }
  }
  assert.doesNotMatch(`${node.seen[3]?.body}`, /excess/);
});

test("of watches whose answers are too long together, only the newcomer fails, or else the longest", async (t) => {
  const tooLong = verdict({ error: { code: "over_budget" } }, 422);
  const both = streams(2, "ink", "a long answer");
  const eachAlone = [streams(3, "a long answer"), streams(3, "ink")];
  const steps = [streams(1, "ink"), both, tooLong, tooLong, ...eachAlone, streams(3, "newer")];
  const { client } = await start(t, renewing(), ...steps);
  const [short, long] = [client.watch("shop", "short"), client.watch("shop", "long")];
  await short.next();
  await long.next();

  await assert.rejects(client.watch("shop", "newcomer").next(), { code: "over_budget" });
  await assert.rejects(long.next(), { code: "over_budget" });
  assert.equal((await short.next()).value.result, "newer");
});

for (const [how, alone] of [
  ["longest", [streams(3, "an answer that has become the longest"), streams(3, "a long answer")]],
  ["too slow", [verdict({ error: { code: "over_budget" } }, 422)]],
] as const) {
  test(`a watch that has become ${how} fails, and not the one whose last answer was longest`, async (t) => {
    const stream = new MockStream();
    void stream.answers(2, ["a long answer", ""]);
    const { client } = await start(
      t,
      renewing(),
      streams(1, "a long answer"),
      stream.step,
      ...alone,
      streams(4, "newer"),
    );
    const [steady, growing] = [client.watch("shop", "steady"), client.watch("shop", "growing")];
    await steady.next();
    await growing.next();

    await stream.send("error", { error: { code: "over_budget" } });

    const ended = assert.rejects(growing.next(), { code: "over_budget" });
    await ended;
    for await (const { result } of steady) {
      if (result === "newer") {
        break;
      }
    }
  });
}
