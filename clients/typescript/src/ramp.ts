/** No process restarts so quickly. */
const LEAST_ABSENCE_MS = 2_000;
const DOUBLING_MS = 1_500;
const DOUBLINGS = 4;

/**
 * Gives a reader that has been away its share of the calls by degrees. It has probably restarted, and real calls reach
 * code that its rehearsal could not.
 */
export class Ramp {
  #awaySinceMs: number | undefined;
  #sinceMs = Number.NEGATIVE_INFINITY;
  #credit = 0;

  /** Hears that no connection to it could be made or kept. */
  lost(nowMs: number): void {
    this.#awaySinceMs ??= nowMs;
  }

  /** Hears that it takes calls. */
  found(nowMs: number): void {
    if (this.#awaySinceMs !== undefined && nowMs - this.#awaySinceMs >= LEAST_ABSENCE_MS) {
      this.#sinceMs = nowMs;
    }
    this.#awaySinceMs = undefined;
  }

  isRising(nowMs: number): boolean {
    return nowMs - this.#sinceMs < DOUBLINGS * DOUBLING_MS;
  }

  /** Whether a call whose turn falls on it should go there, if another reader could take it. */
  admits(nowMs: number): boolean {
    if (!this.isRising(nowMs)) {
      return true;
    }
    this.#credit += 2 ** ((nowMs - this.#sinceMs) / DOUBLING_MS - DOUBLINGS);
    const admitted = this.#credit >= 1;
    this.#credit -= admitted ? 1 : 0;
    return admitted;
  }
}
