import { SLOWEST_BYTES_PER_MS } from "./call.js";
import { now } from "./platform.js";

/** The most of a round trip that is put down to connecting and to the request. Any more counts against the events. */
const REQUEST_MS = 1_000;
/** A stream whose events are all this much slower than its quickest is behind. */
const BEHIND_MS = 500;
const MOST_DOUBLINGS = 3;

/**
 * Tells how long a stream's events have waited in buffers and proxies. Each says when it was sent, counted from the
 * request's arrival at the node. The quickest so far shows when that was here.
 */
export class Lateness {
  readonly #latestArrival: number;
  readonly #spoiltBefore: number;
  #arrival = Number.POSITIVE_INFINITY;
  #behindSince: number | undefined;
  #freshUntil = Number.POSITIVE_INFINITY;
  #lapsedAt: number | undefined;

  /** Make it just before the request is sent, with the last stream's `spoiltInARow`. */
  constructor(requestBytes: number, spoiltBefore: number) {
    this.#spoiltBefore = spoiltBefore;
    this.#latestArrival = now() + REQUEST_MS + requestBytes / SLOWEST_BYTES_PER_MS;
  }

  /** Whether a late request counts against every event, and the answers have gone stale. Only a new stream mends that. */
  get #isSpoilt(): boolean {
    return Number.isFinite(this.#arrival) && this.#arrival > this.#latestArrival && this.#lapsedAt !== undefined;
  }

  /** How many streams in a row, up to this one, were spoilt. */
  get spoiltInARow(): number {
    return this.#isSpoilt ? this.#spoiltBefore + 1 : 0;
  }

  /** Each spoilt stream is kept for longer than the last, since the link may always be that slow. */
  callsForNewStream(silenceMs: number): boolean {
    const keptMs = silenceMs * 2 ** Math.min(this.#spoiltBefore, MOST_DOUBLINGS);
    return msSince(this.#behindSince) > silenceMs || (this.#isSpoilt && msSince(this.#lapsedAt) > keptMs);
  }

  /** Hears until when an event keeps the answers fresh. */
  renew(until: number): void {
    if (Math.min(this.#freshUntil, until) <= now()) {
      this.#lapsedAt ??= now();
    }
    this.#freshUntil = until;
  }

  /** Hears an event, and returns the time here at which it was sent. A node of release 0.4.0 does not say. */
  hear(sentMs: number | undefined): number {
    const heard = now();
    if (sentMs === undefined) {
      return heard;
    }
    this.#arrival = Math.min(this.#arrival, heard - sentMs);
    this.#behindSince = heard - sentMs - this.#arrival > BEHIND_MS ? (this.#behindSince ?? heard) : undefined;
    return Math.min(this.#arrival, this.#latestArrival) + sentMs;
  }
}

function msSince(time: number | undefined): number {
  return time === undefined ? 0 : now() - time;
}
