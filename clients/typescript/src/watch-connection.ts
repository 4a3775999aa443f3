import { FIRST_PATIENCE_MS, judge, MAX_PATIENCE_MS, SLOWEST_BYTES_PER_MS, STALL_MS, WORTH_RETRYING } from "./call.js";
import { type Credential, UNAUTHENTICATED } from "./credential.js";
import { CallError, type Code } from "./error.js";
import { EventParser } from "./events.js";
import { parse } from "./json.js";
import { Lateness } from "./lateness.js";
import type { Node, Nodes } from "./nodes.js";
import { now, sleep } from "./platform.js";
import type { SeenTokens } from "./seen-tokens.js";
import {
  type ErrorBody,
  errorOf,
  type Headers,
  interpret,
  type Lost,
  type Refused,
  refusalOf,
  type Stream,
  TOO_LARGE,
  type Token,
  textOf,
  withDeadline,
} from "./transport.js";
import type { Pushed, Watch } from "./watch.js";

/** The most that a node takes in one request. */
export const MOST_READS = 256;
const FIRST_PAUSE_MS = 20;
const MAX_PAUSE_MS = 2_000;
/** A stream that fails sooner than this does not shorten the pauses again. */
const STEADY_MS = 1_000;
/** A timer does not count the machine's sleep, so it looks at the clock this often. */
const LOOK_MS = 250;
/** The first such refusal may only mean that the node still counts the last stream. */
const TOO_MANY_WATCHES = "user_watches";
const FORBIDDEN = 403;
const MAY_BE_OF_ONE_READ: readonly Code[] = ["bad_request", "not_found"];

/** The client's side of its watches. */
export interface Watcher {
  readonly nodes: Nodes;
  readonly tokens: SeenTokens;
  readonly credential: Credential;
  open(url: string, headers: Headers, body: string, abandon: AbortSignal): Promise<Stream>;
  /** Hears that a node is answering. */
  reached(url: string): void;
}

interface EventBody {
  silence_ms: number;
  sent_ms?: number;
  fresh_ms: number;
  answers?: Record<number, Pushed>;
  frame: string;
  token: string;
  error: ErrorBody;
}

type Failure = Refused | Lost;

/**
 * Keeps some watches going on one stream at a time, since a browser has only six connections to a node. A stream's reads are
 * fixed, so a new one takes its place whenever a watch comes or goes, and also when it fails.
 *
 * Each stream begins at the client's newest token, and an event of an older frame ends it unseen. So no watch goes back.
 */
export class WatchConnection {
  readonly #client: Watcher;
  readonly #watches = new Set<Watch>();
  #hasChanged = false;
  #isRunning = false;
  /** Whether the stream has given its first answers. One that has not is left alone, or constant changes would starve all. */
  #isFlowing = false;
  #takeToken: ((token: Token) => void) | undefined;
  #stream = new AbortController();
  #staleTimer: ReturnType<typeof setTimeout> | undefined;
  #lastFailure: CallError | undefined;
  /** How long the first answers may take. It doubles whenever that proves too short. */
  #patienceMs = FIRST_PATIENCE_MS;
  /** Whether a node has refused the user's token, and none has taken one since. */
  #renews = false;
  #spoiltStreams = 0;

  constructor(client: Watcher) {
    this.#client = client;
  }

  hasRoomFor(watch: Watch): boolean {
    return [...this.#watches, watch].reduce((sum, each) => sum + each.reads.length, 0) <= MOST_READS;
  }

  add(watch: Watch, deadlineMs: number): void {
    const timer = setTimeout(() => {
      if (!watch.isAnswered) {
        watch.end(this.#lastFailure ?? new CallError("deadline", `no answer in ${deadlineMs} ms`));
      }
    }, deadlineMs);
    watch.whenEnded(() => {
      clearTimeout(timer);
      this.#watches.delete(watch);
      this.#changed();
    });
    this.#watches.add(watch);
    this.#changed();
    if (!this.#isRunning) {
      this.#isRunning = true;
      void this.#run();
    }
  }

  close(): void {
    for (const watch of this.#watches) {
      watch.end();
    }
  }

  #changed(): void {
    this.#hasChanged = true;
    if (this.#isFlowing || this.#watches.size === 0) {
      this.#stream.abort();
    }
  }

  async #run(): Promise<void> {
    const { nodes, credential } = this.#client;
    let pauseMs = FIRST_PAUSE_MS;
    let stalledOn: Node[] = [];
    // Watches that come or go together cost one new stream.
    for (await sleep(0); this.#watches.size > 0; await sleep(0)) {
      const watches = [...this.#watches];
      const node = nodes.pickAfter(stalledOn.at(-1), stalledOn);
      const began = performance.now();
      const failure = await this.#listen(node, watches);
      const lastedMs = performance.now() - began;
      if (this.#isFlowing) {
        stalledOn = [];
        pauseMs = lastedMs < STEADY_MS ? pauseMs : FIRST_PAUSE_MS;
      }
      const stalled = !this.#isFlowing && lastedMs >= STALL_MS;
      this.#isFlowing = false;
      if (failure === undefined) {
        continue;
      }
      judge(nodes, node, failure, stalled);
      stalledOn = stalled ? [...stalledOn.filter((each) => each !== node), node] : stalledOn;
      if (failure.kind === "refused" && failure.status === UNAUTHENTICATED && credential.isUsers && !this.#renews) {
        this.#renews = true;
      } else if (failure.kind === "refused" && isFinal(failure)) {
        await this.#endRefused(node, watches, failure);
      } else {
        if (this.#lastFailure && failure.kind === "refused" && failure.reason === TOO_MANY_WATCHES) {
          this.#endNewcomers(watches, failure);
        }
        this.#lastFailure = errorOf({ ...failure, message: `${node.url}: ${failure.message}` });
        this.#patienceMs = Math.min((failure.code === "deadline" ? 2 : 1) * this.#patienceMs, MAX_PATIENCE_MS);
        this.#goStale();
      }
      // A random while, so that the clients of a failed node do not all come at once.
      await this.#pause((pauseMs * (1 + Math.random())) / 2);
      pauseMs = isFinal(failure) && !this.#renews ? pauseMs : Math.min(2 * pauseMs, MAX_PAUSE_MS);
    }
    clearTimeout(this.#staleTimer);
    this.#isRunning = false;
    this.#renews = false;
    this.#lastFailure = undefined;
  }

  /** One stream, to its end. Undefined if it was ended here, because the watches have changed. */
  #listen(node: Node, watches: readonly Watch[]): Promise<Failure | undefined> {
    this.#hasChanged = false;
    return this.#request(node, watches, async ({ parts }, floor, allow, lateness) => {
      const events = new EventParser();
      let silenceMs = this.#patienceMs;
      let reached = BigInt(floor?.frame ?? 0);
      for await (const part of parts) {
        for (const { name, data } of events.take(part)) {
          if (name === "open") {
            const event = parse(data) as EventBody;
            silenceMs = event.silence_ms;
            lateness.hear(event.sent_ms);
          } else if (name === "error") {
            return endingOf((parse(data) as EventBody).error, this.#client.credential.isUsers);
          } else if (name === "answers" || name === "heartbeat") {
            const event = parse(data) as EventBody;
            if (BigInt(event.frame) < reached) {
              throw new Error(`the node went back from the frame ${reached} to ${event.frame}`);
            }
            reached = BigInt(event.frame);
            const freshUntil = lateness.hear(event.sent_ms) + event.fresh_ms;
            this.#deliver(node, watches, event, freshUntil);
            lateness.renew(freshUntil);
            this.#spoiltStreams = lateness.spoiltInARow;
            if (lateness.callsForNewStream(silenceMs)) {
              throw new Error("the stream has fallen behind");
            }
          }
        }
        if (this.#isFlowing && this.#hasChanged) {
          return undefined;
        }
        allow(silenceMs);
      }
      throw new Error("the stream ended");
    });
  }

  #deliver(node: Node, watches: readonly Watch[], { answers = {}, frame, token: text }: EventBody, freshUntil: number) {
    const isFirst = !this.#isFlowing;
    if (isFirst && watches.flatMap((watch) => watch.reads).some((_, place) => !answers[place])) {
      throw new Error("the stream did not begin with every answer");
    }
    const token = { frame, text };
    this.#takeToken?.(token);
    let place = 0;
    for (const watch of watches) {
      const own = watch.reads.map(() => answers[place++]);
      watch.hear(own, token, isFirst, freshUntil);
    }
    this.#goStaleAt(freshUntil);
    if (isFirst) {
      this.#isFlowing = true;
      this.#renews = false;
      this.#lastFailure = undefined;
      this.#client.nodes.served(node);
      this.#client.reached(node.url);
    }
  }

  /** Watches that take a user over the limit must not keep out those that were within it. */
  #endNewcomers(watches: readonly Watch[], refusal: Refused): void {
    const newcomers = watches.filter((watch) => !watch.isAnswered);
    for (const watch of newcomers.length < watches.length ? newcomers : []) {
      watch.end(errorOf(refusal));
    }
  }

  /** A node refuses a whole request for one wrong read, so each watch is tried alone, the newest first. */
  async #endRefused(node: Node, watches: readonly Watch[], refusal: Refused): Promise<void> {
    if (refusal.code === "over_budget") {
      return this.#endCostliest(node, watches, refusal);
    }
    if (watches.length > 1 && (MAY_BE_OF_ONE_READ.includes(refusal.code) || refusal.status === FORBIDDEN)) {
      for (const watch of watches.toReversed()) {
        const failure = watch.hasEnded ? refusal : await this.#request(node, [watch], async () => undefined);
        if (failure) {
          return isFinal(failure) ? watch.end(errorOf(failure)) : undefined;
        }
      }
      // Each is right alone. Together they are too large, or else a deployment has just mended one.
      return refusal.status === TOO_LARGE ? watches.at(-1)?.end(errorOf(refusal)) : this.#pause(STEADY_MS);
    }
    for (const watch of watches) {
      watch.end(errorOf(refusal));
    }
  }

  /** One read has become too slow, or the answers too long together. Their last answers do not show which, so each is tried alone. */
  async #endCostliest(node: Node, watches: readonly Watch[], refusal: Refused): Promise<void> {
    let costliest = watches.length === 1 ? watches[0] : watches.findLast((watch) => !watch.isAnswered);
    let mostLength = -1;
    for (const watch of costliest ? [] : watches.toReversed()) {
      let length = 0;
      const measure = async ({ parts }: Stream) => {
        const events = new EventParser();
        for await (const part of parts) {
          for (const { name, data } of events.take(part)) {
            length = data.length;
            if (name === "answers" || name === "error") {
              return name === "error"
                ? endingOf((parse(data) as EventBody).error, this.#client.credential.isUsers)
                : undefined;
            }
          }
        }
        throw new Error("the stream ended");
      };
      const failure = watch.hasEnded ? refusal : await this.#request(node, [watch], measure);
      if (failure) {
        return isFinal(failure) ? watch.end(errorOf(failure)) : undefined;
      }
      if (length > mostLength) {
        [costliest, mostLength] = [watch, length];
      }
    }
    costliest?.end(errorOf(refusal));
  }

  /** @param use gets the token that was sent, and must `allow` more time for as long as it wants the stream kept */
  async #request(
    node: Node,
    watches: readonly Watch[],
    use: (
      stream: Stream,
      floor: Token | undefined,
      allow: (ms: number) => void,
      lateness: Lateness,
    ) => Promise<Failure | undefined>,
  ): Promise<Failure | undefined> {
    const { credential, tokens } = this.#client;
    const stop = new AbortController();
    this.#stream = stop;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let silence: Lost | undefined;
    const allow = (ms: number) => {
      clearTimeout(timer);
      timer = setTimeout(() => {
        silence = { kind: "lost", code: "deadline", message: `nothing came for ${ms} ms`, sent: true };
        stop.abort();
      }, ms);
    };
    try {
      const asked = await credential.ask(this.#renews, MAX_PATIENCE_MS);
      if (asked.kind !== "granted") {
        return asked;
      }
      const { newest, header } = tokens;
      this.#takeToken = tokens.stream();
      const headers = { ...asked.headers, ...(header && { "Stillframe-Token": header }) };
      const body = `{"watches":[${watches.flatMap((watch) => watch.reads)}]}`;
      allow(this.#patienceMs + Math.floor(body.length / SLOWEST_BYTES_PER_MS));
      const lateness = new Lateness(body.length, this.#spoiltStreams);
      const stream = await this.#client.open(node.url, withDeadline(headers, this.#patienceMs), body, stop.signal);
      // Only the status 200 is ever an answer.
      return stream.status === 200
        ? await use(stream, newest, allow, lateness)
        : (interpret(false, stream, await textOf(stream)) as Failure);
    } catch (error) {
      return stop.signal.aborted ? silence : { kind: "lost", code: "unavailable", message: String(error), sent: true };
    } finally {
      clearTimeout(timer);
      stop.abort();
    }
  }

  /** It ends with the last watch, so that it keeps no program from exiting. */
  #pause(ms: number): Promise<void> {
    this.#stream = new AbortController();
    return sleep(this.#watches.size > 0 ? ms : 0, this.#stream.signal);
  }

  #goStaleAt(time: number): void {
    clearTimeout(this.#staleTimer);
    const look = () => (now() < time ? this.#goStaleAt(time) : this.#goStale());
    this.#staleTimer = setTimeout(look, Math.max(0, Math.min(time - now(), LOOK_MS)));
  }

  #goStale(): void {
    for (const watch of this.#watches) {
      watch.goStale();
    }
  }
}

function isFinal(failure: Failure): boolean {
  return !WORTH_RETRYING.includes(failure.code);
}

/**
 * A stream that was allowed, and ends as `unauthorized`, has outlived its credential, or the right to one of its reads.
 * So a user's token is renewed, and a program's watches are tried one by one.
 */
function endingOf(error: ErrorBody, isUsers: boolean): Refused {
  const status = isUsers ? UNAUTHENTICATED : FORBIDDEN;
  return { ...refusalOf(error), status: error.code === "unauthorized" ? status : undefined };
}
