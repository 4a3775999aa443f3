/** The reason that a reader gives when its lanes are full. Any other says nothing of the next read. */
export const THROTTLED_REASON = "read_queue";

/** The excess is how a client learns that the reader has room again. */
const SENT_PER_TAKEN = 1.25;
/** A reader that has taken the excess for this long is no longer full. */
const CALM_MS = 100;
const MEMORY_MS = 250;
/** So few refusals are no burden. */
const FREE_REFUSALS = 10;

/**
 * Holds back most of the reads that one full reader would refuse. A refusal costs the reader about a third of what an
 * answer does, so without this it would serve under half of its rate at twice that load.
 */
export class Throttle {
  #wanted = 0;
  /** Those refused, and those held back. */
  #shed = 0;
  #credit = 0;
  #agedAtMs = 0;
  #refusedAtMs = -CALM_MS;

  /** Whether to send one more read. */
  admits(nowMs: number): boolean {
    this.#age(nowMs);
    this.#wanted++;
    const share = (SENT_PER_TAKEN * (this.#wanted - this.#shed) + FREE_REFUSALS) / this.#wanted;
    this.#credit += Math.min(1, share);
    if (this.#credit < 1 && nowMs - this.#refusedAtMs < CALM_MS) {
      this.#shed++;
      return false;
    }
    this.#credit = Math.max(0, this.#credit - 1);
    return true;
  }

  /** Whether the reader has just refused a read. */
  isFull(nowMs: number): boolean {
    return nowMs - this.#refusedAtMs < CALM_MS;
  }

  /** Hears that the reader has refused a read because its lanes are full. */
  refused(nowMs: number): void {
    this.#age(nowMs);
    this.#shed = Math.min(this.#wanted, this.#shed + 1);
    this.#refusedAtMs = nowMs;
  }

  #age(nowMs: number): void {
    const kept = Math.exp((this.#agedAtMs - nowMs) / MEMORY_MS);
    this.#wanted *= kept;
    this.#shed *= kept;
    this.#agedAtMs = nowMs;
  }
}
