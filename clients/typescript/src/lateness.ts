import { SLOWEST_BYTES_PER_MS } from "./call.js";
import { now } from "./platform.js";

/** The most of a round trip that is put down to connecting and to the request. Any more counts against the events. */
const REQUEST_MS = 1_000;
/** A stream whose events are all this much slower than its quickest is behind. */
const BEHIND_MS = 500;

/**
 * Tells how long a stream's events have waited in buffers and proxies. Each says when it was sent, counted from the
 * request's arrival at the node. The quickest so far shows when that was here.
 */
export class Lateness {
  readonly #latestArrival: number;
  #arrival = Number.POSITIVE_INFINITY;
  #behindSince: number | undefined;

  /** Make it just before the request is sent. */
  constructor(requestBytes: number) {
    this.#latestArrival = now() + REQUEST_MS + requestBytes / SLOWEST_BYTES_PER_MS;
  }

  get behindForMs(): number {
    return this.#behindSince === undefined ? 0 : now() - this.#behindSince;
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
