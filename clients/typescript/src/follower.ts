import { CallError } from "./error.js";
import { parse } from "./json.js";
import { sleep } from "./platform.js";
import type { Answered, Token } from "./transport.js";

const PAUSE_MS = 100;
/** How long a batch waits for the next page to be asked for. Nothing can be sent while its rows are parsed. */
const HEAD_START_MS = 20;

/** Its table, a token, and the next page while there is one. Up to release 0.5.0, it had no table. */
const POSITION = /^([^/]+\/[^/]+\/)?[\w-]+(\.[\w-]+)?$/;

/** A page's frame may leave the window while a node is slow, and that need not cost the pages before it. */
const TRIES_OF_A_PAGE = 2;

/**
 * A row of a followed table, as it now is. It may repeat what the copy has. `shard` tells rows apart only in a table
 * that each shard keeps for itself.
 */
export type Change<K, V> = { readonly shard: string; readonly key: K } & (
  | { readonly value: V; readonly deleted?: undefined }
  | { readonly deleted: true }
);

/** One step of a follower. Apply it, and store its position, in one transaction. */
export interface Batch<K, V> {
  /** Whether to empty the copy first, as in the very first batch. */
  readonly beginsAgain: boolean;
  /** To apply in this order. */
  readonly changes: readonly Change<K, V>[];
  /** Whether the copy is then the whole table at the token's frame. It is not while pages are still to come. */
  readonly exact: boolean;
  /** Whether the next batch is at hand. */
  readonly more: boolean;
  readonly token: Token;
  /** Where a later follower goes on from. */
  readonly position: string;
}

/** A batch as it has arrived. Its page's rows have yet to be parsed, and come after its changes. */
type Step<K, V> = Batch<K, V> & { readonly page?: Answered };

/**
 * Gives the batches that keep a copy of one table: its rows, then its changes, and its rows again whenever the cluster
 * cannot give the changes. Await each batch before asking for the next.
 *
 * It follows the changes between pages, and reads each page at the frame that those have reached. So no token grows old,
 * however large the table is. While pages remain, it fetches one batch ahead.
 */
export class Follower<K, V> {
  readonly #get: (rest: string) => Promise<Answered>;
  readonly #prefix: string;
  /** Without the prefix. */
  #position: string | undefined;
  #idle = false;
  /** The step from the position, if that is being fetched already. */
  #ahead: Promise<Step<K, V>> | undefined;

  /** @param get takes what follows the table's path in a URL */
  constructor(service: string, table: string, get: (rest: string) => Promise<Answered>, position: string | undefined) {
    if (position !== undefined && !POSITION.test(position)) {
      throw new RangeError(`this is not the position of a batch: ${position}`);
    }
    this.#get = get;
    this.#prefix = `${service}/${table}/`;
    // Another table's token would be taken, and the rows from before it would never come.
    this.#position = position?.startsWith(this.#prefix) ? position.slice(this.#prefix.length) : undefined;
  }

  /**
   * The next batch. Once the copy is up to date, this waits a tenth of a second first, and the batch may be empty. It
   * rejects with a `CallError` if the cluster has not answered in 10 s, or the table is not deployed. Nothing is lost,
   * and it may be called again.
   */
  async next(): Promise<Batch<K, V>> {
    if (this.#idle) {
      await sleep(PAUSE_MS);
    }
    const fetching = this.#ahead ?? this.#fetch(() => {});
    this.#ahead = undefined;
    const { page, ...step } = await fetching;
    const batch = { ...step, position: this.#prefix + step.position };
    this.#position = step.position;
    this.#idle = !batch.more;
    if (!batch.exact) {
      await this.#fetchAhead();
    }
    return page
      ? { ...batch, changes: batch.changes.concat((parse(page.json) as { rows: Change<K, V>[] }).rows) }
      : batch;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Batch<K, V>, never> {
    for (;;) {
      yield await this.next();
    }
  }

  async #fetchAhead(): Promise<void> {
    const asked = new AbortController();
    const goOn = () => asked.abort();
    this.#ahead = this.#fetch(goOn);
    // Its failure is the next call's.
    this.#ahead.then(goOn, goOn);
    await sleep(HEAD_START_MS, asked.signal);
    // The request leaves at the next turn of the event loop.
    await sleep(0);
  }

  async #fetch(beforePage: () => void): Promise<Step<K, V>> {
    const resumed = this.#position === undefined ? undefined : await this.#goOn(this.#position, beforePage);
    return resumed ?? withPage(true, [], await this.#get("rows"));
  }

  /** Undefined if it has to begin again. */
  async #goOn(from: string, beforePage: () => void): Promise<Step<K, V> | undefined> {
    const [token, page] = from.split(".");
    for (let tries = page === undefined ? 1 : TRIES_OF_A_PAGE; tries > 0; tries--) {
      try {
        const changed = await this.#get(`changes?token=${token}`);
        const changes = changed.body.changes as Change<K, V>[];
        const more = changed.body.more === true;
        if (page === undefined || more) {
          return batchOf(false, changes, more, changed.token, page);
        }
        beforePage();
        return withPage(false, changes, await this.#get(`rows?token=${changed.token.text}&page=${page}`));
      } catch (error) {
        if (!(error instanceof CallError && error.code === "bad_token")) {
          throw error;
        }
        await sleep(PAUSE_MS);
      }
    }
    return undefined;
  }
}

function withPage<K, V>(first: boolean, before: Change<K, V>[], page: Answered): Step<K, V> {
  const next = page.body.next ?? undefined;
  return { ...batchOf(first, before, next !== undefined, page.token, next), page };
}

function batchOf<K, V>(
  beginsAgain: boolean,
  changes: Change<K, V>[],
  more: boolean,
  token: Token,
  page: string | undefined,
): Batch<K, V> {
  const position = page === undefined ? token.text : `${token.text}.${page}`;
  return { beginsAgain, changes, exact: page === undefined, more, token, position };
}
