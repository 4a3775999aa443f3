import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { CallError, StillframeClient } from "../src/index.js";
import {
  answer,
  DEAD_NODE,
  freeze,
  hangUp,
  type MockNode,
  mockNode,
  refuse,
  reply,
  type Step,
  verdict,
} from "./mock.js";

const BRIEF = { deadlineMs: 400 };
const NOT_SENT = { code: /^(unavailable|deadline)$/ };

function clientOf(...nodes: Pick<MockNode, "url">[]): StillframeClient {
  return new StillframeClient({ nodes: nodes.map((node) => node.url) });
}

test("an option that would be ignored is refused", async (t) => {
  const node = await mockNode(t, [answer(1, "7")]);
  const client = clientOf(node);
  const loose = (options: object) => options;

  await assert.rejects(client.read("a", "b", {}, loose({ deadlineMS: 5 })), /no option deadlineMS/);
  await assert.rejects(client.read("a", "b", {}, loose({ idempotencyKey: "k" })), /no option idempotencyKey/);
  await assert.rejects(client.read("a", "b", {}, loose({ proof: "false" })), /proof cannot be of the type string/);
  await assert.rejects(client.update("a", "b", {}, loose({ proof: true })), /no option proof/);
  assert.throws(() => client.watch("a", "b", {}, loose({ consistency: "fresh" })), /no option consistency/);
  assert.throws(() => new StillframeClient({ nodes: [node.url], ...loose({ ca: "text" }) }), /no option ca/);
  assert.throws(
    () => new StillframeClient({ nodes: [node.url], authority: pathToFileURL("ca.pem") }),
    /only for https/,
  );
  assert.equal(node.seen.length, 0);
});

test("a read sends its options and gives a typed answer", async (t) => {
  const json = '{"result":{"value":"é"},"heights":{"g0":812},"frame":"5","token":"t5","trace":[]}';
  const node = await mockNode(t, [reply(200, json)]);
  const options = { consistency: "fresh", proof: true, trace: true, traceparent: "00-ab-cd-01" } as const;

  const got = await clientOf(node).read<{ value: string }>("cell 0", "a/b", { key: "ü" }, options);

  const token = { frame: "5", text: "t5" };
  assert.deepEqual(got, { result: { value: "é" }, token, heights: { g0: 812 }, readHeights: {}, trace: [], json });
  assert.equal(node.seen[0]?.path, "/v1/read/cell%200/a%2Fb?fresh=1");
  assert.equal(node.seen[0]?.body, '{"key":"ü"}');
  const names = [
    "stillframe-consistency",
    "stillframe-proof",
    "stillframe-trace",
    "traceparent",
    "content-length",
    "idempotency-key",
  ];
  assert.deepEqual(names.flatMap(node.header), ["fresh", "true", "true", "00-ab-cd-01", "12", undefined]);
});

test("an update asks for its trace and gives it", async (t) => {
  const node = await mockNode(t, [reply(200, '{"result":1,"heights":{},"frame":"5","token":"t5","trace":{"runs":1}}')]);

  const got = await clientOf(node).update("a", "b", {}, { trace: true });

  assert.deepEqual(node.header("stillframe-trace"), ["true"]);
  assert.deepEqual(got.trace, { runs: 1 });
});

test("keeps the token of the newest frame, to the last digit", async (t) => {
  const big = 2n ** 60n;
  const frames = [9, big, big + 1n, big, big + 1n];
  const node = await mockNode(
    t,
    frames.map((frame) => answer(frame, "1")),
  );
  const client = clientOf(node);
  for (let i = 0; i < 4; i++) {
    await client.read("cell-0", "get");
  }
  client.forgetToken();
  await client.read("cell-0", "get");
  assert.deepEqual(node.header("stillframe-token"), [
    undefined,
    "t9",
    `t${big}`,
    `t${big + 1n}`,
    `t${big + 1n}`,
    undefined,
  ]);
});

test("reads get past dead, refusing and frozen nodes", async (t) => {
  const refusing = await mockNode(t, [refuse("unavailable")]);
  const frozen = await mockNode(t, [freeze]);
  const client = clientOf(DEAD_NODE, refusing, frozen, await mockNode(t, [answer(1, "7")]));
  for (let i = 0; i < 2; i++) {
    assert.equal((await client.read("cell-0", "get")).result, 7);
  }
  assert.ok(refusing.seen.length > 0 && frozen.seen.length > 0);
});

test("an update is retried under one key, and the next has another", async (t) => {
  const node = await mockNode(t, [
    hangUp,
    ...["outcome_unknown", "conflict", "overloaded"].map(refuse),
    answer(1, "null"),
  ]);
  const client = clientOf(node);
  await client.update("cell-0", "put");
  await client.update("cell-0", "put");
  const keys = node.header("idempotency-key");
  assert.deepEqual(
    keys.map((key) => key === keys[0]),
    [true, true, true, true, true, false],
  );
});

test("a call that needs more time gets it", async (t) => {
  const node = await mockNode(t, [refuse("deadline"), refuse("deadline"), answer(1, "7")]);
  await clientOf(node).read("cell-0", "get", null, { deadlineMs: 60_000 });
  assert.deepEqual(node.header("stillframe-deadline-ms"), ["900", "1800", "3600"]);
});

test("only a large request gets over five seconds", async (t) => {
  for (const [length, lastMs] of [
    [0, "4500"],
    [1_000_000, "14400"],
  ] as const) {
    const late = refuse("deadline");
    const node = await mockNode(t, [late, late, late, late, answer(1, "7")]);
    await clientOf(node).update("cell-0", "put", "x".repeat(length), { deadlineMs: 60_000 });
    assert.equal(node.header("stillframe-deadline-ms").at(-1), lastMs);
  }
});

for (const code of ["rejected", "service_error", "bad_token", "bad_request", "unauthorized", "not_invented_yet"]) {
  test(`${code} is not retried`, async (t) => {
    const node = await mockNode(t, [refuse(code)]);
    await assert.rejects(clientOf(node).update("cell-0", "put"), { name: "CallError", code, reason: "because" });
    assert.equal(node.seen.length, 1);
  });
}

const doubtfulEndings: Record<string, Step> = {
  "a hang-up": hangUp,
  "a stalled body": (response) => response.writeHead(200).write("{"),
  outcome_unknown: refuse("outcome_unknown"),
  "a proxy's page": reply(502, "<h1>Bad gateway</h1>"),
  "a gateway's timeout": reply(504, '{"error":{"code":"GatewayTimeout"}}'),
  "a gateway in a node's words": reply(503, '{"error":{"code":"unavailable","message":"no upstream"}}'),
  "a foreign success": reply(200, "null"),
};

for (const [name, first] of Object.entries(doubtfulEndings)) {
  test(`no refusal is definite after ${name}`, async (t) => {
    const node = await mockNode(t, [first, refuse("unauthorized")]);
    await assert.rejects(clientOf(node).update("cell-0", "put", null, { idempotencyKey: "order-7" }), {
      code: "outcome_unknown",
      idempotencyKey: "order-7",
      cause: new CallError("unauthorized", "because", "order-7"),
    });
  });
}

test("an update that reached no node has definitely failed", async () => {
  await assert.rejects(clientOf(DEAD_NODE).update("cell-0", "put", null, BRIEF), NOT_SENT);
});

test("different idempotency keys stay different", async (t) => {
  const node = await mockNode(t, [answer(1, "null")]);
  for (const idempotencyKey of ["josé", "a b/c", "a b/c ", "注文"]) {
    await clientOf(node).update("cell-0", "put", null, { idempotencyKey });
  }
  assert.deepEqual(node.header("idempotency-key"), ["jos%C3%A9", "a b/c", "a b/c%20", "%E6%B3%A8%E6%96%87"]);
});

test("a read is never in doubt", async (t) => {
  await assert.rejects(clientOf(await mockNode(t, [freeze])).read("cell-0", "get", null, BRIEF), { code: "deadline" });
});

test("closing lets a call finish, and refuses the next", async (t) => {
  const client = clientOf(await mockNode(t, [answer(1, "7")]));
  const pending = client.read("cell-0", "get");
  client.close();
  assert.equal((await pending).result, 7);
  await assert.rejects(client.read("cell-0", "get"), /closed/);
});

test("refuses what cannot work", async (t) => {
  assert.throws(() => clientOf(), /at least one node/);
  assert.throws(() => new StillframeClient({ nodes: ["http://node.invalid:7000"] }), /https/);
  assert.throws(() => new StillframeClient({ nodes: ["https://localhost"], authority: "" }), /no certificate/);
  const client = clientOf(await mockNode(t, []));
  await assert.rejects(client.read("cell-0", "get", null, { deadlineMs: Number.NaN }), /5 minutes/);
});

test("sends its key only to a node that the authority vouches for", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "stillframe-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const command = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1";
  execFileSync("openssl", `${command} -keyout key.pem -out ca.pem`.split(" "), { cwd: folder, stdio: "pipe" });
  const authority = readFileSync(join(folder, "ca.pem"), "utf8");
  const node = await mockNode(t, [answer(1, "7")], { cert: authority, key: readFileSync(join(folder, "key.pem")) });
  const options = { nodes: [node.url], key: "secret\n" };

  await assert.rejects(new StillframeClient(options).update("cell-0", "put", null, BRIEF), NOT_SENT);
  // Left to itself, Node checks nothing while this is set, as it may be for the sake of some other server.
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";
  t.after(() => delete process.env.NODE_TLS_REJECT_UNAUTHORIZED);
  await assert.rejects(new StillframeClient(options).update("cell-0", "put", null, BRIEF), NOT_SENT);
  const client = new StillframeClient({ ...options, authority });
  await client.read("cell-0", "get");
  await client.read("cell-0", "get");

  assert.deepEqual(node.header("authorization"), ["Bearer secret", "Bearer secret"]);
});

test("follows its authority's file through a rotation", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "stillframe-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const command =
    "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -keyout key.pem";
  for (const name of ["ca.pem", "next.pem"]) {
    execFileSync("openssl", `${command} -out ${name}`.split(" "), { cwd: folder, stdio: "pipe" });
  }
  const cert = readFileSync(join(folder, "next.pem"), "utf8");
  const node = await mockNode(t, [answer(1, "7")], { cert, key: readFileSync(join(folder, "key.pem")) });
  const client = new StillframeClient({ nodes: [node.url], authority: pathToFileURL(join(folder, "ca.pem")) });

  await assert.rejects(client.read("cell-0", "get", null, BRIEF), NOT_SENT);
  writeFileSync(join(folder, "ca.pem"), cert);
  assert.equal((await client.read("cell-0", "get")).result, 7);
});

test("a service's refusal advances the token, and settles any doubt", async (t) => {
  const taken = verdict({
    error: { code: "rejected", rejection_code: "in_use", message: "taken" },
    frame: "12",
    token: "t12",
  });
  const client = clientOf(await mockNode(t, [hangUp, taken]));
  await assert.rejects(client.update("cell-0", "put"), { code: "rejected", rejectionCode: "in_use" });
  assert.deepEqual(client.token, { frame: "12", text: "t12" });
});

test("finds the readers, but never goes round a gateway, whose path it keeps", async (t) => {
  const voter = await mockNode(t, [answer(1, "1")]);
  const reader = await mockNode(t, [answer(1, "2")]);
  voter.nodes.push({ url: voter.url }, { url: reader.url, reader: true });
  const behindGateway = new StillframeClient({ nodes: [`${voter.url}/shop/`] });
  const pinned = new StillframeClient({ nodes: [voter.url], onlyGivenNodes: true });
  const direct = clientOf(voter);
  for (let tries = 0; tries < 1_000 && reader.seen.length < 20; tries++) {
    assert.equal((await behindGateway.read("cell-0", "get")).result, 1);
    assert.equal((await pinned.read("cell-0", "get")).result, 1);
    await direct.read("cell-0", "get");
  }
  assert.equal((await direct.read("cell-0", "get")).result, 2);
  assert.equal(voter.seen[0]?.path, "/shop/v1/read/cell-0/get");
});

test("an update that a reader has kept goes to a voter, and not to the next reader", async (t) => {
  let cutOff = false;
  const voter = await mockNode(t, [answer(1, "1")]);
  const readers = await Promise.all(
    [1, 2, 3].map(() => mockNode(t, [(response) => (cutOff ? freeze : answer(1, "2"))(response)])),
  );
  voter.nodes.push({ url: voter.url }, ...readers.map(({ url }) => ({ url, reader: true })));
  const client = clientOf(voter);
  for (let tries = 0; tries < 10_000 && readers.every((reader) => reader.seen.length === 0); tries++) {
    await client.read("cell-0", "get");
  }
  cutOff = true;

  assert.equal((await client.update("cell-0", "add", 1)).result, 1);
  assert.equal(readers.flatMap((reader) => reader.seen).filter((seen) => seen.path?.includes("update")).length, 1);
});

test("and back to a reader if that voter is of no use", async (t) => {
  let armed = false;
  let updates = 0;
  const voting: Step = (response) => (armed ? refuse("unavailable") : answer(1, "1"))(response);
  const reading: Step = (response) => (armed && updates++ === 0 ? freeze : answer(1, "2"))(response);
  const voter = await mockNode(t, [voting]);
  const voters = [voter, await mockNode(t, [voting]), await mockNode(t, [voting])];
  const readers = [await mockNode(t, [reading]), await mockNode(t, [reading])];
  for (const node of [...voters, ...readers]) {
    node.nodes.push(...voters.map(({ url }) => ({ url })), ...readers.map(({ url }) => ({ url, reader: true })));
  }
  const client = clientOf(voter);
  for (let tries = 0; tries < 10_000 && readers.every((reader) => reader.seen.length === 0); tries++) {
    await client.read("cell-0", "get");
  }
  armed = true;

  assert.equal((await client.update("cell-0", "add", 1)).result, 2);
  assert.equal(voters.flatMap((node) => node.seen).filter((seen) => seen.path?.includes("update")).length, 1);
});

test("a read that one node keeps is answered by another within its first attempt", async (t) => {
  const frozen = await mockNode(t, [freeze]);
  const well = await mockNode(t, [answer(1, "7")]);
  const client = clientOf(frozen, well);
  for (let i = 0; i < 2; i++) {
    assert.equal((await client.read("cell-0", "get")).result, 7);
  }
  assert.equal(frozen.seen.length, 1);
  assert.ok(well.header("stillframe-deadline-ms").every((ms) => Number(ms) <= 900));
});

test("a read that may still be uploading goes to no second node", async (t) => {
  const one = await mockNode(t, [freeze, answer(1, "7")]);
  const other = await mockNode(t, [freeze, answer(1, "7")]);
  await assert.rejects(clientOf(one, other).read("cell-0", "get", "x".repeat(16_000), { deadlineMs: 700 }));
  assert.ok(one.seen.length + other.seen.length <= 1);
});

test("an overloaded cluster gets few more attempts than calls", async (t) => {
  const node = await mockNode(t, [refuse("overloaded")]);
  const client = clientOf(node);
  const began = performance.now();
  await Promise.allSettled(
    Array.from({ length: 200 }, () => client.read("cell-0", "get", null, { deadlineMs: 1_000 })),
  );
  assert.ok(node.seen.length <= 200 + 100 + (performance.now() - began) / 50, `${node.seen.length} attempts`);
});

test("a key that is spelt like another's escapes stays different, and half a surrogate pair is refused", async (t) => {
  const node = await mockNode(t, [answer(1, "null")]);
  const update = (idempotencyKey: string) => clientOf(node).update("cell-0", "put", null, { idempotencyKey });
  for (const key of ["josé", "jos%C3%A9", "7 ", "7%20", "7%2520", "50%", "%é"]) {
    await update(key);
  }
  await assert.rejects(update("cut-\ud83d"), /half a surrogate pair/);
  const sent = ["jos%C3%A9", "jos%25C3%25A9", "7%20", "7%2520", "7%252520", "50%", "%%C3%A9"];
  assert.deepEqual(node.header("idempotency-key"), sent);
});

test("a listed node is told which cluster is meant, and a given one is not", async (t) => {
  const given = await mockNode(t, [answer(1, "1")]);
  const stranger = await mockNode(t, [
    (response) =>
      (response.req.headers["stillframe-cluster"] === "ours" ? refuse("unavailable") : answer(9, "2"))(response),
  ]);
  given.nodes.push({ url: given.url }, { url: stranger.url, reader: true });
  const client = clientOf(given);
  for (let tries = 0; tries < 10_000 && stranger.seen.length === 0; tries++) {
    client.forgetToken();
    assert.equal((await client.read("cell-0", "get")).result, 1);
  }
  assert.notEqual(stranger.seen.length, 0);
  assert.ok(given.header("stillframe-cluster").every((name) => name === undefined));
});

test("a follower waits as long as a node works on its request", async (t) => {
  const node = await mockNode(t, [reply(200, '{"rows":[],"next":null,"frame":"1","token":"t1"}')]);
  await clientOf(node).follow("stock", "items").next();
  assert.equal(node.header("stillframe-deadline-ms")[0], "4500");
});

for (const code of ["overloaded", "deadline"]) {
  test(`a busy node's ${code} is not put in doubt by a hasty attempt`, async (t) => {
    const node = await mockNode(t, [(response) => setTimeout(refuse(code), 760, response), freeze]);
    await assert.rejects(clientOf(node).update("cell-0", "put", 1, { deadlineMs: 1_000 }));
    assert.ok(node.seen.length < 2);
  });
}

test("what no header can hold is sent as damaged text, and fails only its call", async (t) => {
  const node = await mockNode(t, [refuse("bad_token")]);
  const client = new StillframeClient({ nodes: [node.url], userToken: () => "a.b.\u2026" });
  assert.throws(() => client.observe({ frame: "x", text: "t" }), { code: "bad_token" });
  client.observe({ frame: "1", text: "t\n" });

  await assert.rejects(client.read("s", "m", 1, { traceparent: "00-\n" }), { code: "bad_token" });
  assert.deepEqual(node.header("stillframe-token"), ["t?"]);
});

test("an older token from elsewhere is sent with the newest", async (t) => {
  const node = await mockNode(t, [refuse("bad_token")]);
  const client = clientOf(node);
  client.observe({ frame: "9", text: "t9" });
  client.observe({ frame: "5", text: "t5" });

  await assert.rejects(client.read("s", "m", 1), { code: "bad_token" });
  assert.deepEqual(node.header("stillframe-token"), ["t9~t5"]);
});

test("a token that is handed on stands for all that its client holds", async (t) => {
  const node = await mockNode(t, [answer(12, "1")]);
  const [first, second] = [clientOf(node), clientOf(node)];
  const ofFrame5 = `AQAAAAAAAAAF${"A".repeat(20)}`;
  first.observe({ frame: "5", text: ofFrame5 });
  first.observe({ frame: "9", text: "t9" });
  second.observe({ frame: "6", text: "t6" });

  second.observe(first.token ?? assert.fail());
  await second.read("s", "m", 1);
  assert.deepEqual(node.header("stillframe-token"), [`t9~${ofFrame5}`]);
});
