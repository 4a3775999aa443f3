import { randomInt, randomUUID } from "node:crypto";
import { call, conclude, DEFAULT_DEADLINE_MS, type Ending, MAX_DEADLINE_MS, type Sender } from "./call.js";
import { Discovery, nodeUrl } from "./discovery.js";
import { Follower } from "./follower.js";
import { stringify } from "./json.js";
import { BulkLoad } from "./load.js";
import { Nodes } from "./nodes.js";
import { Pace } from "./pace.js";
import { SeenTokens } from "./seen-tokens.js";
import { Settlement } from "./settlement.js";
import { type Answered, type Token, Transport } from "./transport.js";

/** What a header would alter, and what looks like the escape of that. Either would make different keys one. */
const ALTERED_IN_A_HEADER = /^ +| +$|[^ -~]+|%(?=[0-9A-F]{2})/g;
/** Under such a key, a shard refuses rows that are not its own. */
const LOAD_KEY_PREFIX = "stillframe-load-";
const TABLES = "/v1/tables/";
const HALF_A_PAIR = /\p{Surrogate}/u;

/** A cluster on loopback needs only its nodes. Any other needs a key and its authority too. */
export interface ClientOptions {
  /** The URLs of some or all of the nodes, such as `http://127.0.0.1:7000`. */
  readonly nodes: readonly string[];
  /** A client key, such as the text of the cluster folder's `client.key`. */
  readonly key?: string;
  /** The cluster's `ca.pem`, as its text or as a file URL, which follows a rotation. No other authority will do. */
  readonly authority?: string | URL;
  /** Keeps to the given nodes, and does not look for the cluster's readers. */
  readonly onlyGivenNodes?: boolean;
}

export interface CallOptions {
  /** The time for all attempts together. The default is 10 s. */
  readonly deadlineMs?: number;
  readonly trace?: boolean;
  /** The W3C trace context that the call belongs to. */
  readonly traceparent?: string;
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
export class StillframeClient {
  readonly #nodes: Nodes;
  readonly #pace = new Pace();
  readonly #discovery: Discovery | undefined;
  readonly #transport: Transport;
  readonly #authorization: Record<string, string>;
  readonly #settlement: Settlement;
  readonly #tokens = new SeenTokens();
  #closed = false;
  #underWay = 0;

  constructor({ nodes, key, authority, onlyGivenNodes }: ClientOptions) {
    if (nodes.length === 0) {
      throw new RangeError("a client needs the URL of at least one node");
    }
    this.#nodes = new Nodes(nodes.map(nodeUrl), randomInt(2 ** 31), () => performance.now());
    this.#transport = new Transport(authority);
    this.#authorization = key?.trim() ? { Authorization: `Bearer ${key.trim()}` } : {};
    this.#settlement = new Settlement("Authorization" in this.#authorization);
    this.#discovery = onlyGivenNodes
      ? undefined
      : new Discovery(this.#nodes, (url) =>
          this.#transport.get(`${url}/v1/nodes`, this.#aimed(url, this.#authorization)),
        );
  }

  async read<R = unknown>(
    service: string,
    method: string,
    argument?: unknown,
    options: ReadOptions = {},
  ): Promise<Answer<R>> {
    return this.#call(["read", service, method], stringify(argument), options, {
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
    if (HALF_A_PAIR.test(options.idempotencyKey ?? "")) {
      throw new RangeError("the idempotency key has half a surrogate pair");
    }
    return this.#call(["update", service, method], stringify(argument), options, {
      "Idempotency-Key": options.idempotencyKey ?? randomUUID(),
    });
  }

  /**
   * Sends any number of rows to an update that takes a `List` of records with a shard key, each row to its own shard.
   * It gives how many there were, once all are stored. If it rejects, some may be.
   */
  load(service: string, method: string, rows: Iterable<unknown> | AsyncIterable<unknown>): Promise<number> {
    return new BulkLoad(
      service,
      (json, deadlineMs) => this.#call(["read", service, method], json, { deadlineMs }, {}),
      (target, json, deadlineMs) =>
        this.#call(
          ["update", target, method],
          json,
          { deadlineMs },
          { "Idempotency-Key": LOAD_KEY_PREFIX + randomUUID() },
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
    const pace = new Pace();
    return new Follower(
      (rest) =>
        this.#run(undefined, () =>
          call({ ...this.#sender(pace, path + rest, this.#authorization), patient: true }, false, DEFAULT_DEADLINE_MS),
        ),
      position ?? undefined,
    );
  }

  /** The newest token so far. */
  get token(): Token | undefined {
    return this.#tokens.newest;
  }

  /** Makes later calls see all that the token's holder saw. */
  observe(token: Token): void {
    this.#tokens.observe(token);
  }

  /** The way on after `bad_token`, as when the cluster has been restored from a backup. */
  forgetToken(): void {
    this.#tokens.forget();
  }

  /** Refuses new calls, and drops the connections once those under way have ended. */
  close(): void {
    this.#closed = true;
    if (this.#underWay === 0) {
      this.#transport.close();
    }
  }

  async #call<R>(
    [kind, service, method]: readonly [string, string, string],
    text: string,
    options: CallOptions,
    own: Readonly<Record<string, string | undefined>>,
  ): Promise<Answer<R>> {
    const deadlineMs = options.deadlineMs ?? DEFAULT_DEADLINE_MS;
    if (!(deadlineMs > 0 && deadlineMs <= MAX_DEADLINE_MS)) {
      throw new RangeError(`a deadline is above zero and 5 minutes at most, not ${deadlineMs} ms`);
    }
    const target = `${encodeURIComponent(service)}/${encodeURIComponent(method)}`;
    const key = own["Idempotency-Key"];
    const named = defined({
      ...own,
      "Idempotency-Key": key?.replace(ALTERED_IN_A_HEADER, encodeURIComponent),
      "Stillframe-Call": key === undefined ? undefined : randomUUID(),
      "Content-Type": "application/json",
      ...this.#authorization,
    });
    const headers = defined({
      ...named,
      "Stillframe-Token": this.#tokens.header,
      "Stillframe-Trace": options.trace ? "true" : undefined,
      traceparent: options.traceparent,
    });
    const tries = this.#sender(this.#pace, `/v1/${kind}/${target}`, headers, text);
    const check = () => this.#sender(this.#pace, `/v1/settle/${target}`, this.#authorization);
    const settle = (whole: boolean) => this.#sender(this.#pace, `/v1/settle/${target}`, named, whole ? text : "");
    const { token, body, json } = await this.#run(key, () =>
      key === undefined
        ? call(tries, false, deadlineMs)
        : this.#settlement.run(service, { tries, check, settle }, deadlineMs),
    );
    const { heights = {}, read_heights: readHeights = {}, trace } = body;
    return { result: body.result as R, token, heights, readHeights, trace, json };
  }

  #sender(pace: Pace, path: string, headers: Record<string, string>, text?: string): Sender {
    return {
      nodes: this.#nodes,
      pace,
      requestBytes: Buffer.byteLength(text ?? ""),
      send: (url, waitMs, mostMs, abandon) =>
        this.#transport.attempt(url + path, this.#aimed(url, headers), text, waitMs, mostMs, abandon),
      heard: (url, token) => {
        if (path.startsWith(TABLES)) {
          this.#tokens.observe(token);
        } else {
          this.#tokens.answered(token);
        }
        this.#discovery?.reached(url);
      },
    };
  }

  /** Another cluster may have taken the address of a node that this one lists, and must then refuse. */
  #aimed(url: string, headers: Record<string, string>): Record<string, string> {
    return defined({ ...headers, "Stillframe-Cluster": this.#nodes.clusterOf(url) });
  }

  async #run(idempotencyKey: string | undefined, attempts: () => Promise<Ending>): Promise<Answered> {
    if (this.#closed) {
      throw new Error("the client is closed");
    }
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

function defined(headers: Record<string, string | undefined>): Record<string, string> {
  return Object.fromEntries(
    Object.entries(headers).filter((entry): entry is [string, string] => entry[1] !== undefined),
  );
}
