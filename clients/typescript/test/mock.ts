import { randomInt } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

const FIRST_PORT = 21_250;
const PORTS = 249;

/** No mock listens here. A stopped mock's port could be taken by another file's, since files run side by side. */
export const DEAD_NODE = { url: `http://127.0.0.1:${FIRST_PORT + PORTS}` };

export type Step = (response: http.ServerResponse) => void;

export interface MockNode {
  readonly url: string;
  readonly seen: { path: string | undefined; headers: http.IncomingHttpHeaders; body: string }[];
  /** What it says of the cluster's nodes. */
  readonly nodes: object[];
  /** Whether it gives tickets, as a node does and a proxy does not. */
  direct: boolean;
  /** How long it takes to give a connection's first ticket. */
  ticketMs?: number;
  /** What it says when a client checks its key. */
  check: Step;
  /** One header of each request so far. */
  header(name: string): unknown[];
  stop(): void;
}

export const hangUp: Step = (response) => response.destroy();
export const freeze: Step = () => {};

export function reply(status: number, body: string): Step {
  return (response) => response.writeHead(status).end(body);
}

export function answer(frame: number | bigint, result: string): Step {
  return reply(200, `{"result":${result},"heights":{"g0":812},"frame":"${frame}","token":"t${frame}"}`);
}

export function refuse(code: string): Step {
  return verdict({ error: { code, message: "because" } });
}

export function verdict(body: object, status = 503): Step {
  return (response) => response.writeHead(status, { "Stillframe-Verdict": "true" }).end(JSON.stringify(body));
}

/** A node on loopback that follows a script, and repeats its last step. */
export async function mockNode(t: TestContext, script: Step[], tls?: https.ServerOptions): Promise<MockNode> {
  const seen: MockNode["seen"] = [];
  const nodes: object[] = [];
  let tickets = 0;
  const server = tls ? https.createServer(tls) : http.createServer();
  server.on("request", async (request, response) => {
    if (node.direct && request.headers["stillframe-ticket"]) {
      response.setHeader("Keep-Alive", `ticket=${tickets++}`);
    }
    if (request.url?.endsWith("/v1/health")) {
      setTimeout(() => response.end('{"ok":true}'), node.ticketMs);
      return;
    }
    if (request.url?.endsWith("/v1/nodes")) {
      response.end(JSON.stringify({ cluster: "ours", nodes }));
      return;
    }
    if (request.method === "GET" && request.url?.includes("/v1/settle/")) {
      node.check(response);
      return;
    }
    if (request.method === "POST") {
      response.setHeader("Stillframe-Obeyed", obeyed(request.headers));
    }
    seen.push({ path: request.url, headers: request.headers, body: await text(request) });
    script[Math.min(seen.length, script.length) - 1]?.(response);
  });
  const port = await listen(server);
  const stop = () => server.close().closeAllConnections();
  t.after(stop);
  const header = (name: string) => seen.map((each) => each.headers[name]);
  const url = `${tls ? "https" : "http"}://127.0.0.1:${port}`;
  const node: MockNode = { url, seen, nodes, direct: true, check: reply(200, '{"ok":true}'), header, stop };
  return node;
}

/** What a node repeats of a call that has these headers. */
export function obeyed(head: http.IncomingHttpHeaders): string {
  const key = head["idempotency-key"] ?? "";
  return `${head["stillframe-consistency"] ?? (key ? "fresh" : "frame")},${head["stillframe-token"]?.slice(-8) ?? ""},${key}`;
}

async function listen(server: http.Server): Promise<number> {
  for (let tries = 1; ; tries++) {
    const port = FIRST_PORT + randomInt(PORTS);
    try {
      await once(server.listen(port, "127.0.0.1"), "listening");
      return port;
    } catch (taken) {
      if (tries === PORTS) {
        throw taken;
      }
    }
  }
}

/** One stream of a watch, which a test writes event by event. */
export class MockStream {
  readonly #response: Promise<http.ServerResponse>;
  #begin: Step = freeze;

  constructor(silenceMs = 60_000) {
    this.#response = new Promise((resolve) => {
      this.#begin = resolve;
    });
    void this.send("open", { silence_ms: silenceMs });
  }

  readonly step: Step = (response) => this.#begin(response);

  /** A result that is an `Error` stands for the service's refusal. */
  answers(frame: number, results: Record<number, unknown>, freshMs = 60_000, sentMs?: number): Promise<void> {
    const answers = Object.entries(results).map(([place, result]) => [
      place,
      result instanceof Error
        ? { error: { code: "rejected", message: result.message } }
        : { result, heights: { g0: frame } },
    ]);
    return this.send(answers.length > 0 ? "answers" : "heartbeat", {
      ...(answers.length > 0 && { answers: Object.fromEntries(answers) }),
      frame: `${frame}`,
      token: `t${frame}`,
      sent_ms: sentMs,
      fresh_ms: freshMs,
    });
  }

  async send(name: string, data: object): Promise<void> {
    (await this.#response).write(`event: ${name}\ndata: ${JSON.stringify(data)}\n\n`);
  }

  async break(): Promise<void> {
    (await this.#response).destroy();
  }

  async closed(): Promise<void> {
    const response = await this.#response;
    await (response.closed || once(response, "close"));
  }
}

/** A stream with these first answers, and no others. */
export function streams(frame: number, ...results: unknown[]): Step {
  return (response) => {
    const stream = new MockStream();
    stream.step(response);
    void stream.answers(frame, results);
  };
}

/** Gives a way to let time pass as on a machine that sleeps, where only the wall clock counts it. */
export function dozing(t: TestContext): (ms: number) => void {
  const awake = Date.now;
  let sleptMs = 0;
  t.mock.method(Date, "now", () => awake() + sleptMs);
  return (ms) => {
    sleptMs += ms;
  };
}
