import http2 from "node:http2";
import { now } from "../platform.js";
import { type Head, type Headers, type Lost, MAX_ANSWER_BYTES, OBEYED, VERDICT } from "../transport.js";
import { StreamTickets, TICKET } from "./tickets.js";
import { afterReading } from "./timer.js";

/** With fewer reads at once, too few replies would leave together to save the node much. Any stall makes updates many. */
const LEAST_CALLS = { read: 32, update: 8 };
/** Another opens long before the last is full. Otherwise a slow node would also get a handshake for each further call. */
const CALLS_PER_CONNECTION = 96;
const MOST_CONNECTIONS = 32;
const SPACING_MS = 20;
const MOST_CALLS_PER_CONNECTION = 256;
/** A longer request would hold up the others on a slow link. */
const MOST_REQUEST_CHARS = 8 << 10;
const CALL_PATH = /\/v1\/(read|update)\/[^/]+\/[^/]+$/;
const FIRST_PAUSE_MS = 1_000;
const LONGEST_PAUSE_MS = 600_000;
const OPENING_MS = 5_000;
const IDLE_MS = 30_000;
/** A connection takes no more calls once one is given up on it, if it has said nothing for this long though it was asked. */
const SILENCE_MS = 500;
const LONG_REPLY_BYTES = 16 << 10;
const WINDOW_BYTES = 1 << 24;
/** These differ from call to call, and would push the others out of the table of headers. */
const VARYING = ["stillframe-token", "traceparent", "idempotency-key", "stillframe-call", TICKET];

type Calls = keyof typeof LEAST_CALLS;

export interface SharedReply {
  readonly kind: "reply";
  /** Whether a node took its ticket. Undefined if it had none. */
  readonly direct: boolean | undefined;
  readonly head: Head;
  readonly json: string;
}

/** One call. */
export interface Asked {
  readonly url: URL;
  readonly headers: Headers;
  readonly body: string;
  readonly wantsTicket: boolean;
  readonly waitMs: number;
  /** How long it may take while its answer keeps arriving. */
  readonly mostMs: number;
  readonly abandon: AbortSignal;
}

/** Undefined unless a request is a read or an update, and is short enough. */
export function callsLike(url: string, headers: Headers, body: string): Calls | undefined {
  const chars = Object.values(headers).reduce((sum, value) => sum + value.length, url.length + body.length);
  return chars <= MOST_REQUEST_CHARS ? (CALL_PATH.exec(url)?.[1] as Calls | undefined) : undefined;
}

/**
 * The connections of HTTP/2 that the reads to one address share, or the updates, which must not wait for the node to gather
 * reads. No call waits for one: each goes by a connection of its own until a shared one is ready and has room.
 */
export class SharedConnections {
  readonly #url: URL;
  readonly #calls: Calls;
  readonly #all = new Set<SharedConnection>();
  #underWay = 0;
  #pauseMs = FIRST_PAUSE_MS;
  #notBefore = 0;

  /** @param url that of any of its calls */
  constructor(url: URL, calls: Calls) {
    this.#url = url;
    this.#calls = calls;
  }

  /** Undefined at once if none has room, and later if its connection could not bring the reply. */
  send(call: Asked, authority: string | undefined): Promise<SharedReply | Lost | undefined> | undefined {
    for (const connection of this.#all) {
      if (connection.hasRoom(authority)) {
        return connection.send(call);
      }
    }
    return undefined;
  }

  /** Counts a call, whichever way it goes. */
  async during<T>(authority: string | undefined, call: () => Promise<T>): Promise<T> {
    this.#underWay++;
    try {
      const enough = LEAST_CALLS[this.#calls] + this.#all.size * CALLS_PER_CONNECTION;
      if (this.#underWay >= enough && this.#all.size < MOST_CONNECTIONS && now() >= this.#notBefore) {
        this.#open(authority);
      }
      return await call();
    } finally {
      this.#underWay--;
    }
  }

  close(): void {
    for (const connection of this.#all) {
      connection.close();
    }
  }

  /** The address may be that of a node of an earlier release, or of a proxy that speaks only HTTP/1.1. */
  #open(authority: string | undefined): void {
    const connection: SharedConnection = new SharedConnection(
      this.#url,
      this.#calls,
      authority,
      (works) => {
        this.#notBefore = now() + (works ? SPACING_MS : this.#pauseMs);
        this.#pauseMs = works ? FIRST_PAUSE_MS : Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
      },
      () => this.#all.delete(connection),
    );
    this.#notBefore = Number.POSITIVE_INFINITY;
    this.#all.add(connection);
  }
}

class SharedConnection {
  readonly #session: http2.ClientHttp2Session;
  readonly #authority: string | undefined;
  /** Each call under way, by what tells it that its answer is coming. */
  readonly #underWay = new Set<() => void>();
  #tickets: StreamTickets | undefined;
  #ready = false;
  #retired = false;
  /** When the first request left since anything was heard. */
  #askedAt = Number.POSITIVE_INFINITY;

  constructor(
    url: URL,
    calls: Calls,
    authority: string | undefined,
    opened: (works: boolean) => void,
    closed: () => void,
  ) {
    const session = http2.connect(url.origin, {
      ca: authority,
      rejectUnauthorized: true,
      settings: { enablePush: false, initialWindowSize: WINDOW_BYTES },
    });
    this.#session = session;
    this.#authority = authority;
    const opening = setTimeout(() => session.destroy(), OPENING_MS).unref();
    // Further calls go by connections of their own, which will tell their callers of any lasting trouble.
    session.on("error", () => {});
    const becomeReady = () => {
      clearTimeout(opening);
      session.setLocalWindowSize(WINDOW_BYTES);
      this.#ready = true;
      opened(true);
    };
    if (calls === "read") {
      session.once("remoteSettings", becomeReady);
    } else {
      session
        .request({ ":path": new URL("../../health", url).pathname, [TICKET]: "new" })
        .on("error", () => session.destroy())
        .on("response", (fields) => {
          this.#tickets = StreamTickets.from(fields[TICKET]);
          if (!session.destroyed) {
            becomeReady();
          }
        })
        .resume();
    }
    session.once("close", () => {
      clearTimeout(opening);
      closed();
      if (!this.#ready) {
        opened(false);
      }
    });
    session.setTimeout(IDLE_MS, () => session.destroy());
    session.unref(); // A call that is under way has a timer, which keeps the program alive.
  }

  /** Once the authority has changed, its peer may be one that was to be shut out. */
  hasRoom(authority: string | undefined): boolean {
    const session = this.#session;
    if (this.#ready && authority !== this.#authority) {
      this.#retired = true;
      this.#closeIfDone();
    }
    if (!this.#ready || this.#retired || session.closed || session.destroyed) {
      return false;
    }
    const allowed = session.remoteSettings.maxConcurrentStreams ?? MOST_CALLS_PER_CONNECTION;
    return this.#underWay.size < Math.min(allowed, MOST_CALLS_PER_CONNECTION);
  }

  send({ url, headers, body, wantsTicket, waitMs, mostMs, abandon }: Asked): Promise<SharedReply | Lost | undefined> {
    const ticket = wantsTicket ? this.#tickets?.take() : undefined;
    let stream: http2.ClientHttp2Stream;
    try {
      stream = this.#session.request({
        ":method": "POST",
        ":path": url.pathname + url.search,
        ...headers,
        ...(ticket && { [TICKET]: ticket.text }),
        "content-length": Buffer.byteLength(body),
        [http2.sensitiveHeaders]: VARYING,
      });
    } catch {
      return Promise.resolve(undefined);
    }
    this.#askedAt = Math.min(this.#askedAt, now());
    return new Promise((resolve) => {
      const end = now() + mostMs;
      const chunks: Buffer[] = [];
      let size = 0;
      let head: Head | undefined;
      let direct: boolean | undefined;
      let length = Number.NaN;
      const finish = (outcome: SharedReply | Lost | undefined) => {
        stopWaiting();
        abandon.removeEventListener("abort", giveUp);
        this.#underWay.delete(heard);
        resolve(outcome);
        this.#closeIfDone();
      };
      const lose = (code: Lost["code"], message: string) => {
        this.#retired ||= now() - this.#askedAt > SILENCE_MS;
        stream.close(http2.constants.NGHTTP2_CANCEL);
        finish({ kind: "lost", code, message, sent: true });
      };
      const giveUp = () => lose("deadline", "abandoned");
      const expire = () => lose("deadline", `no answer in ${waitMs} ms`);
      let stopWaiting = afterReading(waitMs, expire);
      const heard = () => {
        if (now() < end) {
          stopWaiting();
          stopWaiting = afterReading(Math.min(waitMs, end - now()), expire);
        }
      };
      this.#underWay.add(heard);
      abandon.addEventListener("abort", giveUp);
      stream.on("response", (fields) => {
        this.#askedAt = Number.POSITIVE_INFINITY;
        head = { status: fields[":status"], isVerdict: VERDICT in fields, obeyed: fields[OBEYED]?.toString() };
        direct = ticket && fields[TICKET] === ticket.receipt;
        length = Number(fields["content-length"]);
      });
      stream.on("data", (chunk: Buffer) => {
        this.#askedAt = Number.POSITIVE_INFINITY;
        chunks.push(chunk);
        size += chunk.length;
        if (size > MAX_ANSWER_BYTES) {
          lose("unavailable", "the answer has no end");
        } else if (size >= LONG_REPLY_BYTES) {
          // On a slow link the others are waiting for this one.
          for (const other of this.#underWay) {
            other();
          }
        } else if (size !== length && this.#underWay.has(heard)) {
          heard();
        }
      });
      // Node also ends a stream that was cut off. One that declares no length is then found not to be JSON.
      stream.on("end", () =>
        finish(
          head && !(size < length)
            ? { kind: "reply", direct, head, json: Buffer.concat(chunks).toString() }
            : undefined,
        ),
      );
      stream.on("error", () => finish(undefined));
      stream.on("close", () => finish(undefined));
      stream.end(body);
    });
  }

  close(): void {
    this.#session.destroy();
  }

  #closeIfDone(): void {
    if (this.#retired && this.#underWay.size === 0) {
      this.close();
    }
  }
}
