const MOST_SAVED = 100;
const EARNED_PER_ANSWER = 0.1;
const EARNED_PER_SECOND = 20;
const LEAST_HEDGE_MS = 50;
const MEMORY = 32;

/**
 * How long a client's reads usually take, and how many extra attempts it may make. Those are a small share of its
 * answers, so that a cluster which is slow or overloaded gets little more than it was first asked.
 */
export class Pace {
  #saved = MOST_SAVED;
  #countedAt = performance.now();
  /** It starts high, since a client's first calls also open connections. */
  #usualMs = 100;

  /** @param queues whether a call that finds no extra attempt left waits for one, as those of a load or a follower do */
  constructor(readonly queues = false) {}

  answered(): void {
    this.#saved = Math.min(MOST_SAVED, this.#saved + EARNED_PER_ANSWER);
  }

  readTook(ms: number): void {
    this.#usualMs += (ms - this.#usualMs) / MEMORY;
  }

  /** How long a read waits for one node before it asks another too. */
  get hedgeMs(): number {
    return Math.max(LEAST_HEDGE_MS, 4 * this.#usualMs);
  }

  /** Takes one extra attempt, if any is left. */
  spend(): boolean {
    const now = performance.now();
    this.#saved = Math.min(MOST_SAVED, this.#saved + ((now - this.#countedAt) / 1000) * EARNED_PER_SECOND);
    this.#countedAt = now;
    const affordable = this.#saved >= 1;
    this.#saved -= affordable ? 1 : 0;
    return affordable;
  }
}
