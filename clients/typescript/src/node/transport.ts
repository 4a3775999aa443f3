import http from "node:http";
import https from "node:https";
import { json as readJson } from "node:stream/consumers";
import { now } from "../platform.js";
import { judge } from "../reply-checks.js";
import {
  type Attempt,
  type Head,
  type Lost,
  MAX_ANSWER_BYTES,
  OBEYED,
  OVERDUE,
  type Stream,
  type Transport,
  VERDICT,
  withDeadline,
} from "../transport.js";
import { Authority } from "./authority.js";
import { callsLike, SharedConnections } from "./shared.js";
import { Tickets } from "./tickets.js";
import { afterReading } from "./timer.js";

const UPDATE_PATH = /\/v1\/update\/.*/;

interface Reply {
  readonly kind: "reply";
  readonly direct: boolean;
  readonly response: http.IncomingMessage;
  readonly json: string;
}

/** Makes single attempts. Not with `fetch`, which takes no private authority and hides whether a request has left. */
export class NodeTransport implements Transport {
  readonly #plain = new http.Agent({ keepAlive: true });
  readonly #secure = new https.Agent({ keepAlive: true, rejectUnauthorized: true });
  readonly #tickets = new Tickets();
  readonly #shared = new Map<string, SharedConnections>();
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

  async attempt(
    url: string,
    headers: Record<string, string>,
    body: string | undefined,
    waitMs: number,
    mostMs: number,
    abandon: AbortSignal,
  ): Promise<Attempt> {
    const calls = body === undefined ? undefined : callsLike(url, headers, body);
    if (body === undefined || calls === undefined) {
      return this.#alone(url, headers, body, waitMs, mostMs, abandon);
    }
    const began = now();
    const target = new URL(url);
    const line = `${calls} ${target.origin}`;
    const shared = this.#shared.get(line) ?? new SharedConnections(target, calls);
    this.#shared.set(line, shared);
    const authority = this.#authority?.text();
    return shared.during(authority, async () => {
      const wantsTicket = this.#tickets.areGivenBy(target.origin);
      const call = { url: target, headers: withDeadline(headers, waitMs), body, wantsTicket, waitMs, mostMs, abandon };
      const sharing = shared.send(call, authority);
      const reply = sharing && (await sharing);
      if (reply?.kind === "reply") {
        if (reply.direct === false) {
          this.#tickets.gaveNone(target.origin, reply.head.status, reply.head.isVerdict);
        }
        return judge(headers, reply.direct ?? false, reply.head, reply.json);
      }
      if (sharing && !reply && calls === "update") {
        return { kind: "lost", code: "unavailable", message: "the connection ended with no reply", sent: true };
      }
      // A read changes nothing, so one whose shared connection has ended can simply go again by one of its own.
      const spentMs = sharing ? Math.floor(now() - began) : 0;
      return reply ?? this.#alone(url, headers, body, Math.max(1, waitMs - spentMs), mostMs - spentMs, abandon);
    });
  }

  async #alone(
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
      const began = now();
      const health = url.replace(UPDATE_PATH, "/v1/health");
      const asked = await this.#send(health, () => ({}), undefined, origin, waitMs, waitMs, abandon);
      if (asked.kind === "lost") {
        return { ...asked, sent: false };
      }
      spentMs = Math.floor(now() - began);
      if (spentMs >= mostMs) {
        return { kind: "lost", code: "deadline", message: `connecting took ${spentMs} ms`, sent: false };
      }
    }
    const leftMs = Math.max(1, Math.min(waitMs, Math.floor(mostMs - spentMs)));
    const timed = (ms: number) => withDeadline(headers, ms);
    const reply = await this.#send(url, timed, body, ticketsOf(), leftMs, mostMs - spentMs, abandon);
    if (reply.kind === "lost") {
      return reply;
    }
    return judge(headers, reply.direct, headOf(reply.response), reply.json);
  }

  open(url: string, headers: Record<string, string>, body: string, signal: AbortSignal): Promise<Stream> {
    const trusted = this.#authority?.text();
    return new Promise((resolve, reject) => {
      this.#request(url, { method: "POST", headers, signal })
        .on("response", (response) => resolve({ ...headOf(response), parts: this.#whileTrusted(response, trusted) }))
        .on("error", reject)
        .end(body);
    });
  }

  #send(
    url: string,
    headersFor: (waitMs: number) => Record<string, string>,
    body: string | undefined,
    ticketsOf: string | undefined,
    waitMs: number,
    mostMs: number,
    abandon: AbortSignal,
  ): Promise<Reply | Lost> {
    const secure = url.startsWith("https:");
    const request = this.#request(url, { method: body === undefined ? "GET" : "POST", headers: headersFor(waitMs) });
    return new Promise((resolve) => {
      let sent = false;
      let tookTicket: ReturnType<Tickets["spend"]> | undefined;
      const end = now() + mostMs;
      const expire = () => {
        if (request.reusedSocket) {
          this.#dropIdleConnections();
        }
        lose("deadline", `no answer in ${waitMs} ms`);
      };
      let stopWaiting = afterReading(waitMs, expire);
      function waitAnew(ms: number): void {
        stopWaiting();
        stopWaiting = afterReading(ms, expire);
      }
      function lose(code: "deadline" | "unavailable", message: string): void {
        stopWaiting();
        request.destroy();
        resolve({ kind: "lost", code, message, sent });
      }
      // Nothing is written before this, so a request that fails earlier is certain to have no effect.
      function send(): void {
        const leftMs = Math.min(waitMs, Math.ceil(end - now()));
        if (leftMs <= 0) {
          lose("deadline", OVERDUE.message);
          return;
        }
        if (UPDATE_PATH.test(url)) {
          // Connecting must not come out of the time that the node's refusal has for its way back.
          waitAnew(leftMs);
          for (const [name, value] of Object.entries(headersFor(leftMs))) {
            request.setHeader(name, value);
          }
        }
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
          if (now() < end) {
            waitAnew(Math.min(waitMs, end - now()));
          }
          chunks.push(chunk);
          size += chunk.length;
          if (size > MAX_ANSWER_BYTES) {
            lose("unavailable", "the answer has no end");
          }
        });
        response.on("end", () => {
          stopWaiting();
          abandon.removeEventListener("abort", giveUp);
          resolve({ kind: "reply", direct, response, json: Buffer.concat(chunks).toString() });
        });
      });
    });
  }

  close(): void {
    this.#plain.destroy();
    this.#secure.destroy();
    for (const shared of this.#shared.values()) {
      shared.close();
    }
  }

  /** Its peer may be one that a new authority was to shut out. */
  async *#whileTrusted(parts: AsyncIterable<Uint8Array>, trusted: string | undefined): AsyncIterable<Uint8Array> {
    for await (const part of parts) {
      if (this.#authority?.text() !== trusted) {
        throw new Error("the authority has changed");
      }
      yield part;
    }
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

function headOf({ statusCode, headers }: http.IncomingMessage): Head {
  return { status: statusCode, isVerdict: VERDICT in headers, obeyed: headers[OBEYED]?.toString() };
}
