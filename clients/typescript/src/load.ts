// Sends rows to their shards, a batch at a time. Only a node knows the type of their shard key, so a batch goes to the
// whole service first as a read, which can change nothing, and whose refusal names each row's shard.

import { DEFAULT_DEADLINE_MS, MAX_DEADLINE_MS, SLOWEST_BYTES_PER_MS } from "./call.js";
import { CallError } from "./error.js";
import { stringify } from "./json.js";
import { sleep, utf8Length } from "./platform.js";

const BATCH_ROWS = 2_000;
const BATCH_BYTES = 512 * 1024;
const SHARDS_AT_ONCE = 16;
const MOST_TRIES = 5;
const PAUSE_MS = 100;
const SHARDS = /the shards of its rows are \[([\d,]*)]$/;
const PLACE = /^([^:]*: \[)(\d+)]/;

/** `number` is its place among all the rows of the load, from 0. */
interface Row {
  readonly number: number;
  readonly json: string;
}

/** Calls the method of a service or shard, with an argument that is JSON already. */
type Update = (target: string, json: string, deadlineMs: number) => Promise<unknown>;

export class BulkLoad {
  constructor(
    private readonly service: string,
    private readonly read: (json: string, deadlineMs: number) => Promise<unknown>,
    private readonly update: Update,
  ) {}

  async run(rows: Iterable<unknown> | AsyncIterable<unknown>): Promise<number> {
    let count = 0;
    let bytes = 0;
    let batch: Row[] = [];
    for await (const row of rows) {
      const json = stringify(row);
      const size = utf8Length(json);
      if (batch.length === BATCH_ROWS || (batch.length > 0 && bytes + size > BATCH_BYTES)) {
        await this.#send(batch, 1);
        batch = [];
        bytes = 0;
      }
      batch.push({ number: count, json });
      bytes += size;
      count++;
    }
    if (batch.length > 0) {
      await this.#send(batch, 1);
    }
    return count;
  }

  async #send(batch: Row[], tries: number): Promise<void> {
    let atOnce = SHARDS_AT_ONCE;
    const byShard = await this.#split(batch, DEFAULT_DEADLINE_MS).catch((error) => {
      if (!(error instanceof CallError && error.code === "deadline")) {
        throw error;
      }
      // The link may be slow. Uploads that shared it would each be slower than is allowed for.
      atOnce = 1;
      return this.#split(batch, deadlineMsFor(batch));
    });
    const parts = [...byShard];
    const sender = async () => {
      for (let part = parts.pop(); part; part = parts.pop()) {
        await this.#sendTo(...part, tries).catch((error) => {
          parts.length = 0;
          throw error;
        });
      }
    };
    for (const ended of await Promise.allSettled(Array.from({ length: atOnce }, sender))) {
      if (ended.status === "rejected") {
        throw ended.reason;
      }
    }
  }

  /** By the name of their shard. */
  async #split(batch: Row[], deadlineMs: number): Promise<Map<string, Row[]>> {
    const listed = await this.#shardsOf(batch, deadlineMs);
    if (listed === "") {
      return new Map([[this.service, batch]]);
    }
    const shards = listed.split(",").map((shard) => `${this.service}-${shard}`);
    if (shards.length !== batch.length) {
      throw new Error(`a node named ${shards.length} shards for ${batch.length} rows`);
    }
    const parts = new Map<string, Row[]>();
    for (const [index, shard] of shards.entries()) {
      const rows = parts.get(shard) ?? [];
      rows.push(batch[index] as Row);
      parts.set(shard, rows);
    }
    return parts;
  }

  /** No service can choose the text of a `not_found`. The list is empty if the service has no shards. */
  async #shardsOf(batch: Row[], deadlineMs: number): Promise<string> {
    try {
      await this.read(listOf(batch), deadlineMs);
    } catch (error) {
      const shards = isNotFound(error) ? SHARDS.exec(error.reason)?.[1] : undefined;
      if (shards === undefined) {
        throw renumbered(error, batch);
      }
      return shards;
    }
    throw new RangeError(`a load needs an update, and this method of ${this.service} is a read`);
  }

  /** After a resharding the shard is gone, or the rows are not all its own. Nothing has changed, so they are sorted anew. */
  async #sendTo(shard: string, rows: Row[], tries: number): Promise<void> {
    try {
      await this.update(shard, listOf(rows), deadlineMsFor(rows));
    } catch (error) {
      if (error instanceof CallError && error.code === "over_budget") {
        return this.#sendInHalves(shard, rows, tries, error);
      }
      if (tries === MOST_TRIES || !isNotFound(error)) {
        throw renumbered(error, rows);
      }
      await sleep(PAUSE_MS * tries);
      await this.#send(rows, tries + 1);
    }
  }

  /** A refused update has changed nothing, and its rows may each be far within the budget. */
  async #sendInHalves(shard: string, rows: Row[], tries: number, refusal: CallError): Promise<void> {
    if (rows.length === 1) {
      throw new CallError(refusal.code, `row ${rows[0]?.number}: ${refusal.reason}`, refusal.idempotencyKey);
    }
    await this.#sendTo(shard, rows.slice(0, rows.length >> 1), tries);
    await this.#sendTo(shard, rows.slice(rows.length >> 1), tries);
  }
}

/** A node names a bad row by its place in the one list that it got. */
function renumbered(error: unknown, sent: Row[]): unknown {
  if (!(error instanceof CallError && error.code === "bad_request")) {
    return error;
  }
  const reason = error.reason.replace(PLACE, (_, start, place) => `${start}${sent[place]?.number ?? place}]`);
  return new CallError(error.code, reason, error.idempotencyKey);
}

function listOf(rows: Row[]): string {
  return `[${rows.map((row) => row.json)}]`;
}

/** With time for the slowest link. The attempts that prove too short take up to twice as long as the upload. */
function deadlineMsFor(rows: Row[]): number {
  const uploadMs = utf8Length(listOf(rows)) / SLOWEST_BYTES_PER_MS;
  return Math.min(DEFAULT_DEADLINE_MS + 3 * uploadMs, MAX_DEADLINE_MS);
}

function isNotFound(error: unknown): error is CallError {
  return error instanceof CallError && error.code === "not_found";
}
