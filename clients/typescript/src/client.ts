import { call, conclude, DEFAULT_DEADLINE_MS, type Ending, MAX_DEADLINE_MS, type Sender } from "./call.js";
import { CallNames, mayYetBeTaken } from "./call-names.js";
import { Credential, type UserToken } from "./credential.js";
import { Discovery, nodeUrl } from "./discovery.js";
import { CallError } from "./error.js";
import { Follower } from "./follower.js";
import { stringify } from "./json.js";
import { BulkLoad } from "./load.js";
import { Nodes } from "./nodes.js";
import { Pace } from "./pace.js";
import { forHeader, randomId, utf8Length } from "./platform.js";
import { checkRead, checkTable, checkUpdate } from "./reply-checks.js";
import { SeenTokens, type Span } from "./seen-tokens.js";
import { Settlement } from "./settlement.js";
import { type Answered, type Attempt, OVERDUE, OVERDUE_MS, type Token, type Transport } from "./transport.js";
import type { Methods, TypedClient } from "./typed.js";
import { type Live, Watch, type Watched, type WatchOptions } from "./watch.js";
import { MOST_READS, WatchConnection } from "./watch-connection.js";

/** What a header would alter, and what looks like the escape of that. Either would make different keys one. */
const ALTERED_IN_A_HEADER = /^ +| +$|[^ -~]+|%(?=[0-9A-F]{2})/g;
/** Under such a key, a shard refuses rows that are not its own. */
const LOAD_KEY_PREFIX = "stillframe-load-";
const UPDATES = "/v1/update/";
const TABLES = "/v1/tables/";
const OF_JSON = { "Content-Type": "application/json" };
const OF_CALLS = { deadlineMs: "number", traceparent: "string", trace: "boolean" } as const;
const HALF_A_PAIR = /\p{Surrogate}/u;

/** A cluster on loopback needs only its nodes. Any other needs a key and its authority too. */
export interface ClientOptions {
  /** The URLs of some or all of the nodes, such as `http://127.0.0.1:7000`. */
  readonly nodes: readonly string[];
  /** A client key, such as the text of the cluster folder's `client.key`. */
  readonly key?: string;
  /** In place of a key: gives the token of the end user for whom this client calls. */
  readonly userToken?: UserToken;
  /** Only in Node: the cluster's `ca.pem`, as its text or as a file URL, which follows a rotation. No other authority will do. */
  readonly authority?: string | URL;
  // It suits a client that can reach only those nodes, so turn it on there. It is off since a page that a voter
  // relays costs 654 µs against 406. See "Finding readers" in journal/clients.md.
  /** Keeps to the given nodes, and does not look for the cluster's readers. */
  readonly onlyGivenNodes?: boolean;
  /** The zone that this client runs in. It prefers that zone's readers, for as long as they answer and have room. */
  readonly zone?: string;
}

export interface CallOptions {
  /** The time for all attempts together. The default is 10 s. */
  readonly deadlineMs?: number;
  /** The W3C trace context that the call belongs to. */
  readonly traceparent?: string;
  readonly trace?: boolean;
}

export interface ReadOptions extends CallOptions {
  readonly consistency?: "frame" | "fresh" | "replicated";
  readonly proof?: boolean;
}

export interface UpdateOptions extends CallOptions {
  /** The default is a new one. */
  readonly idempotencyKey?: string;
}

/** A call's result, and the state that it came from. */
export interface Answer<R> {
  readonly result: R;
  readonly token: Token;
  /** The height of each group that a read used, or of the block that holds an update. */
  readonly heights: Readonly<Record<string, number>>;
  /** The heights of the reads that an update called. */
  readonly readHeights: Readonly<Record<string, number>>;
  /** Each hop, if it was asked for. */
  readonly trace: unknown;
  /** The whole answer as it arrived. If a proof was asked for, this is what `stillframe verify` checks. */
  readonly json: string;
}

/**
 * One user's view of a cluster: no call sees an older state than an earlier call did. A call that has no result
 * rejects with a `CallError`. A result is taken to be an `R`, and not checked.
 */
export class Client {
  readonly #nodes: Nodes;
  readonly #pace = new Pace();
  readonly #discovery: Discovery | undefined;
  readonly #transport: Transport;
  readonly #credential: Credential;
  readonly #settlement: Settlement;
  readonly #tokens = new SeenTokens();
  readonly #names = new CallNames();
  readonly #watching: WatchConnection[] = [];
  #closed = false;
  #underWay = 0;

  constructor(options: ClientOptions, transport: Transport) {
    requireKnown("a client", options, {
      nodes: "object",
      key: "string",
      userToken: "function",
      authority: "string object",
      onlyGivenNodes: "boolean",
      zone: "string",
    });
    const { nodes, key, userToken, onlyGivenNodes, zone } = options;
    if (nodes.length === 0) {
      throw new RangeError("a client needs the URL of at least one node");
    }
    this.#nodes = new Nodes(nodes.map(nodeUrl), Math.floor(Math.random() * 2 ** 31), () => performance.now(), zone);
    this.#transport = transport;
    this.#credential = new Credential(key, userToken);
    this.#settlement = new Settlement(!this.#credential.isNone);
    // A cluster does not list its nodes to end users.
    this.#discovery =
      onlyGivenNodes || userToken
        ? undefined
        : new Discovery(this.#nodes, (url) =>
            transport.get(`${url}/v1/nodes`, this.#aimed(url, this.#credential.ofKey)),
          );
  }

  /** This same client, as one that takes only the calls of an `Api`, which `stillframe types` writes. */
  typed<Api extends Methods>(): TypedClient<Api> {
    return this as unknown as TypedClient<Api>;
  }

  async read<R = unknown>(
    service: string,
    method: string,
    argument?: unknown,
    options: ReadOptions = {},
  ): Promise<Answer<R>> {
    requireKnown("a read", options, { ...OF_CALLS, consistency: "string", proof: "boolean" });
    return this.#call(["read", service, method], stringify(argument), options, {
      "Stillframe-Trace": options.trace ? "true" : undefined,
      "Stillframe-Consistency": options.consistency,
      "Stillframe-Proof": options.proof ? "true" : undefined,
    });
  }

  async update<R = unknown>(
    service: string,
    method: string,
    argument?: unknown,
    options: UpdateOptions = {},
  ): Promise<Answer<R>> {
    requireKnown("an update", options, { ...OF_CALLS, idempotencyKey: "string" });
    if (HALF_A_PAIR.test(options.idempotencyKey ?? "")) {
      throw new RangeError("the idempotency key has half a surrogate pair");
    }
    return this.#call(["update", service, method], stringify(argument), options, {
      "Idempotency-Key": options.idempotencyKey ?? randomId(),
      "Stillframe-Trace": options.trace ? "true" : undefined,
    });
  }

  /**
   * Gives what a read answers, and again whenever that changes or goes stale. A slow loop skips to the latest. Leaving the
   * loop ends the watch. It throws a `CallError` if there is no first answer in time, or if the watch itself is refused.
   */
  watch<R = unknown>(
    service: string,
    method: string,
    argument?: unknown,
    options: WatchOptions = {},
  ): AsyncIterableIterator<Live<R>> {
    return this.#watch([[service, method, argument]], options, ([only]) => only as Live<R>);
  }

  /** Watches several reads as one. Each step has them all, in their order, at one frame. */
  watchAll<R extends readonly unknown[] = unknown[]>(
    reads: readonly Watched[],
    options: WatchOptions = {},
  ): AsyncIterableIterator<{ readonly [I in keyof R]: Live<R[I]> }> {
    return this.#watch(reads, options, (all) => all as { [I in keyof R]: Live<R[I]> });
  }

  /**
   * Sends any number of rows to an update that takes a `List` of records with a shard key, each row to its own shard.
   * It gives how many there were, once all are stored. If it rejects, some may be.
   */
  load(service: string, method: string, rows: Iterable<unknown> | AsyncIterable<unknown>): Promise<number> {
    const pace = new Pace(true);
    return new BulkLoad(
      service,
      (json, deadlineMs) => this.#call(["read", service, method], json, { deadlineMs }, {}, pace),
      (target, json, deadlineMs) =>
        this.#call(
          ["update", target, method],
          json,
          { deadlineMs },
          { "Idempotency-Key": LOAD_KEY_PREFIX + randomId() },
          pace,
        ),
    ).run(rows);
  }

  /**
   * Follows a table, which needs a key that was made with `--tables`. Later calls see all that it has given.
   *
   * @param position that of the last batch that the copy has. With none, it begins with the rows
   */
  follow<K = unknown, V = unknown>(service: string, table: string, position?: string | null): Follower<K, V> {
    const path = `${TABLES}${encodeURIComponent(service)}/${encodeURIComponent(table)}/`;
    // Pages take longer than reads, and must not teach those to wait.
    const pace = new Pace(true);
    return new Follower(
      service,
      table,
      (rest) =>
        this.#run(undefined, () =>
          call({ ...this.#sender(pace, path + rest, {}), patient: true }, false, DEFAULT_DEADLINE_MS),
        ),
      position ?? undefined,
    );
  }

  /** The newest token so far. */
  get token(): Token | undefined {
    return this.#tokens.handOn();
  }

  /** Makes later calls see all that the token's holder saw. */
  observe(token: Token): void {
    if (!/^\d+$/.test(token.frame)) {
      throw new CallError("bad_token", "a token's frame is a whole number");
    }
    this.#tokens.takeOver({ frame: token.frame, text: forHeader(token.text) });
  }

  /** The way on after `bad_token`, as when the cluster has been restored from a backup. */
  forgetToken(): void {
    this.#tokens.forget();
  }

  /** Ends the watches, refuses new calls, and drops the connections once those under way have ended. */
  close(): void {
    this.#closed = true;
    for (const connection of this.#watching) {
      connection.close();
    }
    if (this.#underWay === 0) {
      this.#transport.close();
    }
  }

  #watch<T>(reads: readonly Watched[], options: WatchOptions, view: (state: readonly Live<unknown>[]) => T) {
    this.#requireOpen();
    if (reads.length === 0 || reads.length > MOST_READS) {
      throw new RangeError(`1 to ${MOST_READS} reads can be watched as one, not ${reads.length}`);
    }
    requireKnown("a watch", options, { deadlineMs: "number", signal: "object" });
    const deadlineMs = deadlineOf(options);
    const { signal } = options;
    const watch = new Watch(reads);
    const end = () => watch.end();
    return watch.iterator(() => {
      if (this.#closed || signal?.aborted) {
        return end();
      }
      signal?.addEventListener("abort", end);
      watch.whenEnded(() => signal?.removeEventListener("abort", end));
      (this.#watching.find((each) => each.hasRoomFor(watch)) ?? this.#newWatchConnection()).add(watch, deadlineMs);
    }, view);
  }

  #newWatchConnection(): WatchConnection {
    const connection = new WatchConnection({
      nodes: this.#nodes,
      tokens: this.#tokens,
      credential: this.#credential,
      open: (url, headers, body, abandon) =>
        this.#transport.open(`${url}/v1/watch`, this.#aimed(url, { ...headers, ...OF_JSON }), body, abandon),
      reached: (url) => this.#discovery?.reached(url),
    });
    this.#watching.push(connection);
    return connection;
  }

  async #call<R>(
    [kind, service, method]: readonly [string, string, string],
    text: string,
    options: CallOptions,
    own: Readonly<Record<string, string | undefined>>,
    pace = this.#pace,
  ): Promise<Answer<R>> {
    const deadlineMs = deadlineOf(options);
    const target = `${encodeURIComponent(service)}/${encodeURIComponent(method)}`;
    const key = own["Idempotency-Key"];
    const named = defined({
      ...own,
      "Idempotency-Key": key?.replace(ALTERED_IN_A_HEADER, encodeURIComponent),
      "Stillframe-Call": key === undefined ? undefined : this.#names.next(),
      ...OF_JSON,
    });
    const headers = defined({
      ...named,
      "Stillframe-Token": this.#tokens.header,
      traceparent: options.traceparent && forHeader(options.traceparent),
    });
    // A proxy may drop the header, and a node of release 0.5.0 would not say so.
    const query = own["Stillframe-Consistency"] === "fresh" ? "?fresh=1" : "";
    const sender = this.#sender(pace, `/v1/${kind}/${target}${query}`, headers, text, this.#tokens.span);
    let wasDatedAhead = false;
    const tries: Sender = {
      ...sender,
      send: async (...how) => {
        const attempt = await sender.send(...how);
        if (this.#names.isOutdatedBy(attempt)) {
          wasDatedAhead ||= mayYetBeTaken(attempt);
          named["Stillframe-Call"] = headers["Stillframe-Call"] = this.#names.next();
        }
        return attempt;
      },
    };
    const check = () => this.#sender(this.#pace, `/v1/settle/${target}`, {});
    const settle = (whole: boolean) => this.#sender(this.#pace, `/v1/settle/${target}`, named, whole ? text : "");
    const { token, body, json } = await this.#run(key, () =>
      key === undefined
        ? call({ ...sender, readerKey: this.#nodes.keyOf(`${service}/${method}`, text) }, false, deadlineMs)
        : this.#settlement.run(service, { tries, check, settle, barCoversAll: () => !wasDatedAhead }, deadlineMs),
    );
    const { heights = {}, read_heights: readHeights = {}, trace } = body;
    return { result: body.result as R, token, heights, readHeights, trace, json };
  }

  /** `sent` has the tokens that are among the headers. */
  #sender(pace: Pace, path: string, headers: Record<string, string>, text?: string, sent?: Span): Sender {
    const checked = (reply: Attempt) => {
      if (sent === undefined) {
        return path.startsWith(TABLES) ? checkTable(path, reply) : reply;
      }
      return (path.startsWith(UPDATES) ? checkUpdate : checkRead)(sent.newest, reply);
    };
    return {
      nodes: this.#nodes,
      pace,
      requestBytes: utf8Length(text ?? ""),
      send: (url, waitMs, mostMs, abandon) =>
        this.#credential.attempt(Math.min(mostMs, DEFAULT_DEADLINE_MS), (credential, spentMs) => {
          if (spentMs > mostMs + OVERDUE_MS) {
            return Promise.resolve(OVERDUE);
          }
          const leftMs = Math.max(1, Math.floor(mostMs - spentMs));
          const all = this.#aimed(url, { ...headers, ...credential });
          return this.#transport
            .attempt(url + path, all, text, Math.min(waitMs, leftMs), leftMs, abandon)
            .then(checked);
        }),
      heard: (url, token) => {
        if (path.startsWith(TABLES)) {
          this.#tokens.followed(path, token);
        } else {
          this.#tokens.answered(sent, token);
        }
        this.#names.hear(token.frame);
        this.#discovery?.reached(url);
      },
    };
  }

  /** Another cluster may have taken the address of a node that this one lists, and must then refuse. */
  #aimed(url: string, headers: Record<string, string>): Record<string, string> {
    return defined({ ...headers, "Stillframe-Cluster": this.#nodes.clusterOf(url) });
  }

  #requireOpen(): void {
    if (this.#closed) {
      throw new Error("the client is closed");
    }
  }

  async #run(idempotencyKey: string | undefined, attempts: () => Promise<Ending>): Promise<Answered> {
    this.#requireOpen();
    this.#underWay++;
    try {
      return conclude(await attempts(), idempotencyKey);
    } finally {
      this.#underWay--;
      if (this.#closed) {
        this.close();
      }
    }
  }
}

/** Types bind no JavaScript, and no object that is passed by name. `known` has what `typeof` may give for each option. */
function requireKnown<T extends object>(taker: string, options: T, known: Record<keyof T, string>): void {
  for (const [name, value] of Object.entries(options).filter(([, it]) => it !== undefined && it !== null)) {
    if (!Object.hasOwn(known, name)) {
      throw new RangeError(`${taker} has no option ${name}. It takes ${Object.keys(known).join(", ")}`);
    }
    if (!known[name as keyof T].includes(typeof value)) {
      throw new RangeError(`the option ${name} cannot be of the type ${typeof value}`);
    }
  }
}

function deadlineOf(options: CallOptions): number {
  const deadlineMs = options.deadlineMs ?? DEFAULT_DEADLINE_MS;
  if (!(deadlineMs > 0 && deadlineMs <= MAX_DEADLINE_MS)) {
    throw new RangeError(`a deadline is above zero and 5 minutes at most, not ${deadlineMs} ms`);
  }
  return deadlineMs;
}

function defined(headers: Record<string, string | undefined>): Record<string, string> {
  return Object.fromEntries(
    Object.entries(headers).filter((entry): entry is [string, string] => entry[1] !== undefined),
  );
}
