/** @import {Survey, Vitals} from "./api.js" */
import { nodesOf } from "./api.js";

/** @typedef {(vitals: Vitals) => Record<string, number>} Counts */

/** Rates are averages over this many surveys. */
const WINDOW = 4;

/** Turns the nodes' totals into the cluster's rates. Each node's are timed by its own clock. */
export class Traffic {
  /** @type {Map<string, Vitals[]>} */
  #samples = new Map();

  /** @param {Survey} survey */
  add(survey) {
    for (const { id, vitals } of nodesOf(survey)) {
      if (!vitals) {
        this.#samples.delete(id);
        continue;
      }
      // A restarted node's clock begins again, and so do its totals.
      const earlier = (this.#samples.get(id) ?? []).filter((sample) => sample.at_us < vitals.at_us);
      this.#samples.set(id, [...earlier, vitals].slice(-WINDOW));
    }
  }

  /** @param {Counts} counts */
  totals(counts) {
    return this.#sum(counts, (total) => total);
  }

  /** @param {Counts} counts */
  perSecond(counts) {
    return this.#sum(counts, (total, before, seconds) => (seconds > 0 ? Math.max(0, total - before) / seconds : 0));
  }

  /**
   * @param {Counts} counts
   * @param {(total: number, before: number, seconds: number) => number} share
   */
  #sum(counts, share) {
    /** @type {Map<string, number>} */
    const sums = new Map();
    for (const samples of this.#samples.values()) {
      const [first, last] = [samples[0], samples.at(-1)];
      if (!first || !last) continue;
      const before = new Map(Object.entries(counts(first)));
      for (const [name, total] of Object.entries(counts(last))) {
        const added = share(total, before.get(name) ?? 0, (last.at_us - first.at_us) / 1e6);
        sums.set(name, (sums.get(name) ?? 0) + added);
      }
    }
    return sums;
  }
}
