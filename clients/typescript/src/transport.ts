import http from "node:http";
import https from "node:https";
import { json as readJson } from "node:stream/consumers";
import { Authority } from "./authority.js";
import type { Code } from "./error.js";
import { parse } from "./json.js";
import { Tickets } from "./tickets.js";

const MAX_ANSWER_BYTES = 256 << 20;
/** A node puts this on every refusal. Without it, a failure may be a gateway's, made after the node had acted. */
const VERDICT = "stillframe-verdict";
const UPDATE_PATH = /\/v1\/update\/.*/;

/** What a client has seen: a frame in decimal, and the text by which the cluster vouches for it. */
export interface Token {
  readonly frame: string;
  readonly text: string;
}

export interface AnswerBody {
  result: unknown;
  frame: string;
  token: string;
  heights?: Record<string, number>;
  read_heights?: Record<string, number>;
  trace?: unknown;
  rows?: unknown[];
  next?: string | null;
  changes?: unknown[];
  more?: boolean;
}

export interface Answered {
  readonly kind: "answered";
  readonly token: Token;
  readonly body: AnswerBody;
  readonly json: string;
}

export interface Refused {
  readonly kind: "refused";
  readonly code: Code;
  readonly message: string;
  readonly token: Token | undefined;
  readonly status: number | undefined;
  /** Whether it may have come through a proxy, which may have sent the request more than once. */
  readonly proxied: boolean;
  /** Which limit an overloaded node has met. */
  readonly reason?: string | undefined;
  /** The code that a service gave its refusal. */
  readonly rejectionCode?: string | undefined;
}

/** A group's word that no try of an update has run, and that none can. */
export const NOT_RUN: Refused = {
  kind: "refused",
  code: "not_found",
  message: "the update has not run",
  token: undefined,
  status: 200,
  proxied: false,
};

/** Nothing came back, or nothing that a node said. */
interface Lost {
  readonly kind: "lost";
  readonly code: "deadline" | "unavailable";
  readonly message: string;
  readonly sent: boolean;
}

/** How one request to one node ended. */
export type Attempt = Answered | Refused | Lost;

interface Reply {
  readonly kind: "reply";
  readonly direct: boolean;
  readonly response: http.IncomingMessage;
  readonly json: string;
}

/** Makes single attempts. Not with `fetch`, which takes no private authority and hides whether a request has left. */
export class Transport {
  readonly #plain = new http.Agent({ keepAlive: true });
  readonly #secure = new https.Agent({ keepAlive: true, rejectUnauthorized: true });
  readonly #tickets = new Tickets();
  readonly #authority: Authority | undefined;

  constructor(authority: string | URL | undefined) {
    this.#authority = authority === undefined ? undefined : new Authority(authority);
  }

  get(url: string, headers: Record<string, string>): Promise<unknown> {
    return new Promise((resolve, reject) => {
      this.#request(url, { headers, signal: AbortSignal.timeout(1_000) })
        .on("response", (response) => resolve(readJson(response)))
        .on("error", reject)
        .end();
    });
  }

  /** With no body it is a GET. With the wait for a ticket, or for an answer that keeps arriving, it may take `mostMs`. */
  async attempt(
    url: string,
    headers: Record<string, string>,
    body: string | undefined,
    waitMs: number,
    mostMs: number,
    abandon: AbortSignal,
  ): Promise<Attempt> {
    const origin = UPDATE_PATH.test(url) ? new URL(url).origin : undefined;
    const ticketsOf = () => (origin !== undefined && this.#tickets.areGivenBy(origin) ? origin : undefined);
    let spentMs = 0;
    if (ticketsOf() && !this.#tickets.isAtHand(`${origin}`, url.startsWith("https:") ? this.#secure : this.#plain)) {
      const began = performance.now();
      const health = url.replace(UPDATE_PATH, "/v1/health");
      const asked = await this.#send(health, {}, undefined, origin, waitMs, waitMs, abandon);
      if (asked.kind === "lost") {
        return { ...asked, sent: false };
      }
      spentMs = Math.floor(performance.now() - began);
      if (spentMs >= mostMs) {
        return { kind: "lost", code: "deadline", message: `connecting took ${spentMs} ms`, sent: false };
      }
    }
    const leftMs = Math.max(1, Math.min(waitMs, Math.floor(mostMs - spentMs)));
    // The node gets less than we wait, so that its own account of a delay can still reach us.
    const timed = { ...headers, "Stillframe-Deadline-Ms": `${leftMs - Math.floor(leftMs / 10)}` };
    const reply = await this.#send(url, timed, body, ticketsOf(), leftMs, mostMs - spentMs, abandon);
    return reply.kind === "lost" ? reply : interpret(reply.direct, reply.response, reply.json);
  }

  #send(
    url: string,
    headers: Record<string, string>,
    body: string | undefined,
    ticketsOf: string | undefined,
    waitMs: number,
    mostMs: number,
    abandon: AbortSignal,
  ): Promise<Reply | Lost> {
    const secure = url.startsWith("https:");
    const request = this.#request(url, { method: body === undefined ? "GET" : "POST", headers });
    return new Promise((resolve) => {
      let sent = false;
      let tookTicket: ReturnType<Tickets["spend"]> | undefined;
      const end = performance.now() + mostMs;
      const expire = () => {
        if (request.reusedSocket) {
          this.#dropIdleConnections();
        }
        lose("deadline", `no answer in ${waitMs} ms`);
      };
      let timer = setTimeout(expire, waitMs);
      function lose(code: "deadline" | "unavailable", message: string): void {
        clearTimeout(timer);
        request.destroy();
        resolve({ kind: "lost", code, message, sent });
      }
      // Nothing is written before this, so a request that fails earlier is certain to have no effect.
      function send(): void {
        sent = true;
        request.end(body);
      }
      const giveUp = () => lose("deadline", "abandoned");
      abandon.addEventListener("abort", giveUp);
      request.on("socket", (socket) => {
        tookTicket = ticketsOf === undefined ? undefined : this.#tickets.spend(ticketsOf, request, socket);
        socket.connecting ? socket.once(secure ? "secureConnect" : "connect", send) : send();
      });
      request.on("error", (error) => lose("unavailable", String(error)));
      request.on("response", (response) => {
        const direct = tookTicket?.(response, VERDICT in response.headers) ?? false;
        const chunks: Buffer[] = [];
        let size = 0;
        response.on("error", (error) => lose("unavailable", String(error)));
        response.on("data", (chunk: Buffer) => {
          if (performance.now() < end) {
            clearTimeout(timer);
            timer = setTimeout(expire, Math.min(waitMs, end - performance.now()));
          }
          chunks.push(chunk);
          size += chunk.length;
          if (size > MAX_ANSWER_BYTES) {
            lose("unavailable", "the answer has no end");
          }
        });
        response.on("end", () => {
          clearTimeout(timer);
          abandon.removeEventListener("abort", giveUp);
          resolve({ kind: "reply", direct, response, json: Buffer.concat(chunks).toString() });
        });
      });
    });
  }

  close(): void {
    this.#plain.destroy();
    this.#secure.destroy();
  }

  /** A firewall may forget all of them at once, and each would then cost an attempt. */
  #dropIdleConnections(): void {
    for (const agent of [this.#plain, this.#secure]) {
      for (const socket of Object.values(agent.freeSockets).flat()) {
        socket?.destroy();
      }
    }
  }

  #request(url: string, options: http.RequestOptions): http.ClientRequest {
    return url.startsWith("https:")
      ? https.request(url, { ...options, ca: this.#authority?.text(), agent: this.#secure })
      : http.request(url, { ...options, agent: this.#plain });
  }
}

function interpret(direct: boolean, { statusCode, headers }: http.IncomingMessage, json: string): Attempt {
  const body = tryParse(json);
  const token =
    typeof body.token === "string" && /^-?\d+$/.test(`${body.frame}`)
      ? { frame: `${body.frame}`, text: body.token }
      : undefined;
  const answers = body.result !== undefined || Array.isArray(body.rows ?? body.changes);
  if (statusCode === 200 && answers && token) {
    return { kind: "answered", token, body: body as AnswerBody, json };
  }
  if (statusCode === 200 && body.ran === false) {
    return NOT_RUN;
  }
  if (VERDICT in headers && typeof body.error?.code === "string") {
    const { code, reason, rejection_code: rejectionCode, message = "" } = body.error;
    return { kind: "refused", code, reason, rejectionCode, message, token, status: statusCode, proxied: !direct };
  }
  // Such as a gateway's error, which says nothing of what the node did.
  return {
    kind: "lost",
    code: "unavailable",
    message: `status ${statusCode} in a reply that is not a node's`,
    sent: true,
  };
}

function tryParse(json: string): Partial<AnswerBody> & {
  ran?: unknown;
  error?: { code?: Code; reason?: string; rejection_code?: string; message?: string };
} {
  try {
    return parse(json) ?? {};
  } catch {
    return {};
  }
}
