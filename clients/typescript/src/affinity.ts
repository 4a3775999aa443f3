import { parse, stringify } from "./json.js";

/** How far above its share a reader may be, and so many reads besides. */
const MOST_LOAD = 1.125;
const FREE_READS = 8;
/** It remembers about so many reads for each reader. With fewer, chance alone would spill many. */
const MEMORY_READS = 512;

/** By `service/method`, the field of the argument that picks a read's reader, or the empty text for all of it. */
export type ReaderKeys = Readonly<Record<string, string>>;

/** The JSON of a read's key, unless any reader is as good as another. */
export function keyOf(keys: ReaderKeys, read: string, argument: string): string | undefined {
  const field = keys[read];
  const value = field ? Object.getOwnPropertyDescriptor(parse(argument) ?? {}, field)?.value : undefined;
  const key = field === "" ? argument : value === undefined ? undefined : stringify(value);
  return key === "null" || key === "{}" ? undefined : key;
}

/**
 * Sends the reads of one key to one reader, so that readers which lack memory each keep other rows in it. Every key
 * ranks the readers, alike in all clients (rendezvous hashing). A read goes to the first that can take it and has not
 * had more than its share, so a hot key spills to the second, and then further.
 */
export class Affinity<Reader extends { readonly url: string }> {
  readonly #readers: { reader: Reader; weight: number; seed: number; sent: number }[];
  #sinceAged = 0;

  constructor(weights: ReadonlyMap<Reader, number>) {
    this.#readers = [...weights].map(([reader, weight]) => ({ reader, weight, seed: hashOf(reader.url), sent: 0 }));
  }

  pick(key: string, mayTake: (reader: Reader) => boolean): Reader | undefined {
    const able = this.#readers.filter(({ reader }) => mayTake(reader));
    const reads = able.reduce((sum, { sent }) => sum + sent, 1);
    const weight = able.reduce((sum, each) => sum + each.weight, 0);
    const hash = hashOf(key);
    let best: (typeof able)[number] | undefined;
    let bestRank = Number.NEGATIVE_INFINITY;
    for (const each of able) {
      const rank = Math.log(((mix(hash ^ each.seed) >>> 0) + 0.5) / 2 ** 32) / each.weight;
      if (rank > bestRank && each.sent < (MOST_LOAD * reads * each.weight) / weight + FREE_READS) {
        best = each;
        bestRank = rank;
      }
    }
    if (best) {
      best.sent++;
      this.#age();
    }
    return best?.reader;
  }

  #age(): void {
    if (++this.#sinceAged >= (MEMORY_READS * this.#readers.length) / 2) {
      this.#sinceAged = 0;
      for (const each of this.#readers) {
        each.sent /= 2;
      }
    }
  }
}

/** FNV-1a, of UTF-16 code units. */
function hashOf(text: string): number {
  let hash = 0x811c9dc5;
  for (let i = 0; i < text.length; i++) {
    hash = Math.imul(hash ^ text.charCodeAt(i), 0x01000193);
  }
  return mix(hash);
}

/** MurmurHash3's finalizer. */
function mix(value: number): number {
  let hash = Math.imul(value ^ (value >>> 16), 0x85ebca6b);
  hash = Math.imul(hash ^ (hash >>> 13), 0xc2b2ae35);
  return hash ^ (hash >>> 16);
}
