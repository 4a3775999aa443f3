import { randomId } from "./platform.js";
import type { Attempt } from "./transport.js";

/** A call cannot be settled before its date, so the date errs toward the past. */
const BACKDATING_MICROS = 120_000_000n;
const CORRECTION = /@([0-9a-f]{16}):([0-9]{1,18})$/;

/**
 * Names the calls of updates. A name ends with the cluster and a date on that cluster's clock, so that no try can outlast the
 * record that its call was settled. A wrong guess at either costs only a retry.
 */
export class CallNames {
  #cluster = "";
  #leadMicros = 0n;

  next(): string {
    const date = wallMicros() + this.#leadMicros - BACKDATING_MICROS;
    return `${randomId()}@${this.#cluster}:${date > 0n ? date : 0n}`;
  }

  hear(frame: string): void {
    this.#leadMicros = BigInt(frame) - wallMicros();
  }

  /** Returns whether the call needs a new name. */
  isOutdatedBy(attempt: Attempt): boolean {
    const told = attempt.kind === "refused" && attempt.code === "conflict" ? CORRECTION.exec(attempt.message) : null;
    const [, cluster, frame] = told ?? [];
    if (cluster === undefined || frame === undefined) {
      return false;
    }
    this.#cluster = cluster;
    this.hear(frame);
    return true;
  }
}

/** Whether a name that this attempt has outdated is taken once its date comes. Any other stays refused. */
export function mayYetBeTaken(attempt: Attempt): boolean {
  return attempt.kind === "refused" && attempt.message.includes("dated ahead");
}

function wallMicros(): bigint {
  return BigInt(Math.floor(Date.now())) * 1000n;
}
