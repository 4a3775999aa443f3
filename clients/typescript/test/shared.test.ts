// What comes by a connection of its own is answered with "alone". A test answers by hand what comes by HTTP/2.

import assert from "node:assert/strict";
import { once } from "node:events";
import type http from "node:http";
import http2 from "node:http2";
import net from "node:net";
import { type TestContext, test } from "node:test";
import { type CallError, StillframeClient } from "../src/index.js";
import { answer, mockNode, obeyed, refuse } from "./mock.js";

const { NGHTTP2_NO_ERROR, NGHTTP2_REFUSED_STREAM } = http2.constants;

async function listen(t: TestContext, server: net.Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => void server.close());
  return (server.address() as net.AddressInfo).port;
}

function reply(stream: http2.ServerHttp2Stream, result: string, head?: http.IncomingHttpHeaders): void {
  stream.respond({ ":status": 200, ...(head && { "stillframe-obeyed": obeyed(head) }) });
  stream.end(JSON.stringify({ result, frame: "1", token: "t1" }));
}

function turnDown(stream: http2.ServerHttp2Stream, status: number, code: string, ticket?: string): void {
  stream.respond({ ":status": status, "stillframe-verdict": "true", ...(ticket && { "stillframe-ticket": ticket }) });
  stream.end(JSON.stringify({ error: { code, message: "no" } }));
}

type Arrival = [http2.ServerHttp2Stream, http2.IncomingHttpHeaders];

async function setUp(t: TestContext, speaksHttp2 = true) {
  let together = 0;
  const alone = { step: answer(1, '"alone"') };
  const held: http.ServerResponse[] = [];
  const node = await mockNode(t, [
    (response) => {
      if (held.push(response) >= together) {
        together = 0;
        held.splice(0).forEach(alone.step);
      }
    },
  ]);
  const shared = http2.createServer().on("stream", (stream, head) => {
    stream.on("error", () => {}).resume();
    if (head["stillframe-ticket"] === "new") {
      stream.respond({ ":status": 200, "stillframe-ticket": "line.1" }, { endStream: true });
    } else {
      shared.emit("call", stream, head);
    }
  });
  const plainPort = Number(new URL(node.url).port);
  const sharedPort = speaksHttp2 ? await listen(t, shared) : plainPort;
  const lines: net.Socket[] = [];
  const front = net.createServer((socket) =>
    socket.once("data", (start) => {
      const shares = start.toString().startsWith("PRI");
      const back = net.connect(shares ? sharedPort : plainPort, "127.0.0.1");
      back.write(start);
      socket.pipe(back).pipe(socket);
      for (const end of [socket, back]) {
        end.on("error", () => {}).on("close", () => [socket.destroy(), back.destroy()]);
      }
      lines.push(...(shares ? [socket] : []));
    }),
  );
  const client = new StillframeClient({ nodes: [`http://127.0.0.1:${await listen(t, front)}`], key: "k" });
  t.after(() => client.close());

  const read = async (argument?: unknown) => (await client.read("shop", "get", argument)).result;
  /** Gives the result, or else the code. */
  const update = () =>
    client.update("shop", "put").then(
      ({ result }) => result,
      (error: CallError) => error.code,
    );
  const readTogether = (count: number, call = read) => {
    together = count;
    return Promise.all(Array.from({ length: count }, () => call()));
  };
  const next = () => once(shared, "call") as Promise<Arrival>;
  /** Calls until one comes by a shared connection. */
  async function ask(call = read) {
    const arrived = next();
    for (let tries = 0; tries < 1_000; tries++) {
      const result = call();
      const first = await Promise.race([arrived, result.then(() => undefined)]);
      if (first) {
        return { stream: first[0], head: first[1], result };
      }
    }
    throw new Error("no read came by a shared connection");
  }
  return { node, client, lines, alone, read, update, readTogether, next, ask };
}

test("a few reads at once share nothing", async (t) => {
  const { lines, readTogether } = await setUp(t);

  await readTogether(31);

  assert.equal(lines.length, 0);
});

test("many reads share a connection, and get their own replies in any order", async (t) => {
  const { readTogether, ask } = await setUp(t);
  await readTogether(32);
  const first = await ask();
  const second = await ask();

  reply(second.stream, "second");
  assert.equal(await second.result, "second");
  reply(first.stream, "first");
  assert.equal(await first.result, "first");
  assert.deepEqual([second.head.authorization, second.head["stillframe-token"]], ["Bearer k", "t1"]);
});

test("updates and long reads keep off the connections of reads", async (t) => {
  const { client, read, readTogether, ask } = await setUp(t);
  await readTogether(32);
  reply((await ask()).stream, "shared");

  assert.equal((await client.update("shop", "put")).result, "alone");
  assert.equal(await read("x".repeat(9_000)), "alone");
});

test("many updates share a connection, and a refusal with its receipt needs no settling", async (t) => {
  const { node, update, readTogether, ask } = await setUp(t);
  await readTogether(8, update);
  const first = await ask(update);
  const second = await ask(update);

  assert.deepEqual([first.head["stillframe-ticket"], second.head["stillframe-ticket"]], ["line.1", "line.2"]);
  turnDown(second.stream, 400, "bad_request", "line.3");
  assert.equal(await second.result, "bad_request");
  assert.ok(node.seen.every(({ path }) => !path?.includes("/settle/")));

  turnDown(first.stream, 400, "bad_request", "line.3");
  assert.equal(await first.result, "alone");
  assert.match(`${node.seen.at(-1)?.path}`, /\/settle\//);
});

test("an update whose shared connection breaks is in doubt", async (t) => {
  const { node, lines, alone, update, readTogether, ask } = await setUp(t);
  await readTogether(8, update);
  const lost = await ask(update);
  alone.step = refuse("bad_request");

  lines[0]?.end();

  assert.equal(await lost.result, "outcome_unknown");
  assert.equal(node.header("idempotency-key").at(-1), lost.head["idempotency-key"]);
});

test("an address that refuses a ticket gets no more", async (t) => {
  const { update, readTogether, next, ask } = await setUp(t);
  await readTogether(8, update);
  const refused = await ask(update);
  const retried = next();

  turnDown(refused.stream, 421, "unavailable");

  const [stream, head] = await retried;
  assert.equal(head["stillframe-ticket"], undefined);
  reply(stream, "shared", head);
  assert.equal(await refused.result, "shared");
});

test("the reads of a broken connection go again with their tokens", async (t) => {
  const { node, lines, readTogether, ask } = await setUp(t);
  await readTogether(32);
  const first = await ask();
  const begun = await ask();
  begun.stream.respond({ ":status": 200, "content-length": 100 });
  await new Promise((sent) => begun.stream.write('{"result":', sent));

  lines[0]?.end();

  assert.deepEqual(await Promise.all([first.result, begun.result]), ["alone", "alone"]);
  assert.equal(node.header("stillframe-token").at(-1), "t1");
});

test("so do those that the other end turns away", async (t) => {
  const { read, readTogether, ask } = await setUp(t);
  await readTogether(32);
  const taken = await ask();
  const refused = await ask();
  const late = await ask();

  refused.stream.close(NGHTTP2_REFUSED_STREAM);
  assert.equal(await refused.result, "alone");
  late.stream.session?.goaway(NGHTTP2_NO_ERROR, taken.stream.id);
  assert.equal(await late.result, "alone");

  assert.equal(await read(), "alone");
  reply(taken.stream, "taken");
  assert.equal(await taken.result, "taken");
});

test("a silent connection is left", async (t) => {
  const { readTogether, ask } = await setUp(t);
  await readTogether(32);

  assert.equal(await (await ask()).result, "alone");
});

test("an address that speaks only HTTP/1.1 costs no read", async (t) => {
  const { lines, readTogether } = await setUp(t, false);

  while (lines.length === 0) {
    await readTogether(32);
  }

  assert.deepEqual(await readTogether(32), Array(32).fill("alone"));
});
