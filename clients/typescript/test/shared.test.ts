// What comes by a connection of its own is answered with "alone". A test answers by hand what comes by HTTP/2.

import assert from "node:assert/strict";
import { once } from "node:events";
import type http from "node:http";
import http2 from "node:http2";
import net from "node:net";
import { type TestContext, test } from "node:test";
import { StillframeClient } from "../src/index.js";
import { answer, mockNode } from "./mock.js";

const { NGHTTP2_NO_ERROR, NGHTTP2_REFUSED_STREAM } = http2.constants;

async function listen(t: TestContext, server: net.Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => void server.close());
  return (server.address() as net.AddressInfo).port;
}

function reply(stream: http2.ServerHttp2Stream, result: string): void {
  stream.respond({ ":status": 200 });
  stream.end(JSON.stringify({ result, frame: "1", token: "t1" }));
}

async function setUp(t: TestContext, speaksHttp2 = true) {
  let together = 0;
  const held: http.ServerResponse[] = [];
  const node = await mockNode(t, [
    (response) => {
      if (held.push(response) >= together) {
        together = 0;
        held.splice(0).forEach(answer(1, '"alone"'));
      }
    },
  ]);
  const shared = http2.createServer().on("stream", (stream) => stream.on("error", () => {}).resume());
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
  const readTogether = (count: number) => {
    together = count;
    return Promise.all(Array.from({ length: count }, () => read()));
  };
  /** Reads until one comes by a shared connection. */
  async function ask() {
    const arrived = once(shared, "stream") as Promise<[http2.ServerHttp2Stream, http2.IncomingHttpHeaders]>;
    for (let tries = 0; tries < 1_000; tries++) {
      const result = read();
      const first = await Promise.race([arrived, result.then(() => undefined)]);
      if (first) {
        return { stream: first[0], head: first[1], result };
      }
    }
    throw new Error("no read came by a shared connection");
  }
  return { node, client, lines, read, readTogether, ask };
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

test("updates and long reads keep to connections of their own", async (t) => {
  const { client, read, readTogether, ask } = await setUp(t);
  await readTogether(32);
  reply((await ask()).stream, "shared");

  assert.equal((await client.update("shop", "put")).result, "alone");
  assert.equal(await read("x".repeat(9_000)), "alone");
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
