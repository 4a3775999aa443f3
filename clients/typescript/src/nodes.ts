import { Affinity, keyOf, type ReaderKeys } from "./affinity.js";
import { Ramp } from "./ramp.js";
import { Throttle } from "./throttle.js";

const FIRST_PENALTY_MS = 1_000;
const MAX_PENALTY_MS = 16_000;
const MOST_WEIGHT = 256;
const FIRST_STAND_INS = 3;
const DOUBLING_MS = 5_000;
const KEYS_MS = 60_000;

export interface Node {
  /** With no final slash. */
  readonly url: string;
  /** Zero while the node is in good standing. */
  penaltyMs: number;
  avoidedUntil: number;
  readonly throttle: Throttle;
  readonly ramp: Ramp;
}

/** A node as the cluster lists it. */
export interface Listed {
  readonly url: string;
  readonly reader?: boolean;
  readonly weight?: number;
  readonly zone?: string;
}

/**
 * Takes the readers in turn or by a key, or other nodes if no reader will do, and passes over those that have failed.
 * When such a node's time is up, one call tries it, while the others keep away until that call has succeeded.
 *
 * Only the first few other nodes stand in for the readers, and more only if those stay away. All of them beginning to
 * take calls at once would starve the readers.
 */
export class Nodes {
  readonly #given: readonly string[];
  readonly #clockMs: () => number;
  readonly #zone: string | undefined;
  #known = new Map<string, Node>();
  /** Each reader, as often as its weight says. */
  #readers: Node[] = [];
  /** Those of them in the client's zone, which come first. */
  #nearReaders: Node[] = [];
  #others: Node[] = [];
  #affinity = new Affinity<Node>(new Map());
  #keys: ReaderKeys | undefined;
  #keysHeardAt = 0;
  #turn: number;
  #covers = 0;
  /** When the first other node was needed, since a reader last served. */
  #standingInSince: number | undefined;
  #cluster: string | undefined;

  constructor(given: readonly string[], first: number, clockMs: () => number, zone?: string) {
    this.#zone = zone;
    this.#given = given;
    this.#turn = first;
    this.#clockMs = clockMs;
    this.learn([]);
  }

  /** Takes the cluster's list. The nodes that the client was given stay, in case all of those go. */
  learn(listed: readonly Listed[], cluster?: string): void {
    this.#cluster = cluster;
    const weights = new Map(this.#given.map((url) => [url, 0]));
    for (const { url, reader, weight = 1 } of listed) {
      weights.set(url, reader ? Math.max(1, weight) : 0);
    }
    const all = [...weights.keys()].map(
      (url) =>
        this.#known.get(url) ?? { url, penaltyMs: 0, avoidedUntil: 0, throttle: new Throttle(), ramp: new Ramp() },
    );
    this.#known = new Map(all.map((node) => [node.url, node]));
    this.#others = all.filter((node) => weights.get(node.url) === 0);
    this.#readers = Array.from({ length: MOST_WEIGHT }, (_, round) =>
      all.filter((node) => round < (weights.get(node.url) ?? 0)),
    ).flat();
    const near = listed.filter(({ zone }) => zone !== undefined && zone === this.#zone).map(({ url }) => url);
    this.#nearReaders = this.#readers.filter((node) => near.includes(node.url));
    this.#affinity = new Affinity(new Map(this.#readers.map((node) => [node, weights.get(node.url) ?? 1])));
  }

  /** Only a reader that lacks memory lists them, so they outlast the lists of other nodes for a while. */
  learnKeys(listed: ReaderKeys | undefined): void {
    if (listed || this.#clockMs() - this.#keysHeardAt > KEYS_MS) {
      this.#keys = listed;
      this.#keysHeardAt = this.#clockMs();
    }
  }

  keyOf(read: string, argument: string): string | undefined {
    return this.#keys && keyOf(this.#keys, read, argument);
  }

  /** For the first attempt of a read that has a key. */
  pickFor(key: string): Node {
    const now = this.#clockMs();
    const near = new Set(this.#preferred().filter((node) => mayTry(node, [], now)));
    const first = this.#affinity.pick(key, (node) =>
      near.size > 0 ? near.has(node) : mayTry(node, [], now) && !node.throttle.isFull(now),
    );
    if (!first) {
      return this.pick();
    }
    this.#avoid(first, Math.min(2 * first.penaltyMs, MAX_PENALTY_MS));
    return first.ramp.admits(now) ? first : (this.#affinity.pick(key, (node) => canCover(node, now)) ?? first);
  }

  /** The cluster that a node must be of. One that the client was given may be of any, as after a restore. */
  clusterOf(url: string): string | undefined {
    return this.#given.includes(url) ? undefined : this.#cluster;
  }

  /**
   * For a call that these nodes have kept for long and not answered. What holds up one reader may hold
   * up all, and the same goes for the others, so the two kinds take turns.
   */
  pickAfter(last: Node | undefined, stalled: readonly Node[]): Node {
    const othersFirst = stalled.length > 0 && this.#readers.some((reader) => reader === last);
    return (
      (othersFirst ? this.#nextOther(stalled) : this.#nextReader(stalled)) ??
      (othersFirst ? this.#nextReader(stalled) : this.#nextOther(stalled)) ??
      this.pick()
    );
  }

  /** If every node is being avoided, picks the one whose time is up soonest. */
  pick(): Node {
    const node =
      this.#nextReader([]) ??
      this.#nextOther([]) ??
      [...this.#known.values()].reduce((best, each) => (each.avoidedUntil < best.avoidedUntil ? each : best));
    this.#avoid(node, node.penaltyMs);
    return node;
  }

  /** Another node that is not being avoided, if there is one. Other nodes would only pass a read on to the readers. */
  pickBeside(busy: Node): Node | undefined {
    return this.#readers.every((reader) => reader === busy) ? this.#nextOther([busy]) : this.#nextReader([busy]);
  }

  served(node: Node): void {
    node.ramp.found(this.#clockMs());
    node.penaltyMs = 0;
    if (this.#standingInSince !== undefined && this.#readers.includes(node)) {
      this.#standingInSince = undefined;
    }
  }

  /** After a quick refusal, trying the node again costs little, so its penalty does not grow. */
  refused(node: Node): void {
    this.#avoid(node, FIRST_PENALTY_MS);
  }

  /** A busy reader stays in use, since the other nodes would only pass their reads on to it. So does a busy stand-in. */
  overloaded(node: Node): void {
    if (this.#readers.length > 0) {
      this.served(node);
    } else {
      this.refused(node);
    }
  }

  /** A voter passes on the readers' refusals, which say nothing of the reads that stay inside its group. */
  admitsRead(node: Node): boolean {
    return node.throttle.admits(this.#clockMs()) || !this.#readers.includes(node);
  }

  refusedRead(node: Node): void {
    node.throttle.refused(this.#clockMs());
  }

  /** A reader that fails at once is probably restarting. It is tried every second, so that it is found before the next one stops. */
  unreachable(node: Node): void {
    this.silent(node);
    if (this.#readers.includes(node)) {
      this.refused(node);
    }
  }

  silent(node: Node): void {
    node.ramp.lost(this.#clockMs());
    this.#avoid(node, Math.max(node.penaltyMs, FIRST_PENALTY_MS));
  }

  /** While a near reader is full, all zones share the reads. */
  #preferred(): readonly Node[] {
    return this.#nearReaders.some((node) => node.throttle.isFull(this.#clockMs())) ? [] : this.#nearReaders;
  }

  #nextReader(passedOver: readonly Node[]): Node | undefined {
    const reader = this.#next(this.#preferred(), passedOver) ?? this.#next(this.#readers, passedOver);
    return !reader || reader.ramp.admits(this.#clockMs()) ? reader : this.#coverFor(reader, passedOver);
  }

  /** A reader that can take a call of one whose share is still rising, or else that one itself. */
  #coverFor(rising: Node, passedOver: readonly Node[]): Node {
    const now = this.#clockMs();
    const able = this.#readers.filter((node) => canCover(node, now) && !passedOver.includes(node));
    return able[this.#covers++ % able.length] ?? rising;
  }

  #nextOther(passedOver: readonly Node[]): Node | undefined {
    if (this.#readers.length === 0) {
      return this.#next(this.#others, passedOver);
    }
    const now = this.#clockMs();
    this.#standingInSince ??= now;
    const count = FIRST_STAND_INS * 2 ** Math.floor((now - this.#standingInSince) / DOUBLING_MS);
    return this.#next(this.#others.filter((node) => mayTry(node, passedOver, now)).slice(0, count));
  }

  #next(line: readonly Node[], passedOver: readonly Node[] = []): Node | undefined {
    const now = this.#clockMs();
    for (let skipped = 0; skipped < line.length; skipped++) {
      const node = line[(this.#turn + skipped) % line.length];
      if (node && mayTry(node, passedOver, now)) {
        this.#turn += skipped + 1;
        this.#avoid(node, Math.min(2 * node.penaltyMs, MAX_PENALTY_MS));
        return node;
      }
    }
    return undefined;
  }

  #avoid(node: Node, penaltyMs: number): void {
    node.penaltyMs = penaltyMs;
    node.avoidedUntil = this.#clockMs() + penaltyMs;
  }
}

function canCover(node: Node, now: number): boolean {
  return node.penaltyMs === 0 && !node.ramp.isRising(now) && !node.throttle.isFull(now);
}

function mayTry(node: Node, passedOver: readonly Node[], now: number): boolean {
  return !passedOver.includes(node) && (node.penaltyMs === 0 || node.avoidedUntil <= now);
}
