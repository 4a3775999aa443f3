import { CallError, type Code } from "./error.js";
import type { Node, Nodes } from "./nodes.js";
import type { Pace } from "./pace.js";
import { now, sleep } from "./platform.js";
import { RAN_WITHOUT_KEY } from "./reply-checks.js";
import { THROTTLED_REASON } from "./throttle.js";
import { type Answered, type Attempt, errorOf, type Refused, type Token } from "./transport.js";

export const DEFAULT_DEADLINE_MS = 10_000;
/** Half the time for which a cluster keeps idempotency keys by default. A later retry could run an update twice. */
export const MAX_DEADLINE_MS = 300_000;
/** How long the first attempt may take. It doubles whenever that proves too short. */
export const FIRST_PATIENCE_MS = 1_000;
/** The most that a cluster allows by default. */
export const MAX_PATIENCE_MS = 5_000;
/** A request gets more for its upload, as over a link this slow. A node's time begins only once it has all of it. */
export const SLOWEST_BYTES_PER_MS = 8;
/** A retry with less time than this would only get a healthy node blamed. */
const MIN_RETRY_MS = 20;
/** A node that is busy, or waits for a leader, needs this long to refuse an update. Less would end in doubt. */
const MIN_BUSY_RETRY_MS = 250;
/** An attempt that takes this long to fail has stalled. */
export const STALL_MS = FIRST_PATIENCE_MS / 2;
const FIRST_PAUSE_MS = 4;
const MAX_PAUSE_MS = 500;

export const WORTH_RETRYING: readonly Code[] = ["unavailable", "overloaded", "outcome_unknown", "deadline", "conflict"];

/** The client's own refusal of a read. */
const HELD_BACK: Refused = {
  kind: "refused",
  code: "overloaded",
  message: "the reader is too busy, so the read was not sent",
  token: undefined,
  status: undefined,
  proxied: false,
};

/** The client's side of a call. */
export interface Sender {
  readonly nodes: Nodes;
  readonly pace: Pace;
  readonly requestBytes: number;
  /** A node goes on with a request for a table that its client has given up, so to ask again would only add to its work. */
  readonly patient?: boolean;
  /** What picks the reader of a read's first attempt, if anything does. */
  readonly readerKey?: string | undefined;
  /** An answer that keeps arriving may take `mostMs`. */
  send(url: string, waitMs: number, mostMs: number, abandon: AbortSignal): Promise<Attempt>;
  /** Hears an answer or a service's refusal. */
  heard(url: string, token: Token): void;
}

interface Ended {
  readonly node: Node;
  readonly attempt: Attempt;
}

/** How a call ended: in its answer, or else in its last failure. */
export interface Ending {
  readonly attempt: Attempt;
  /** Whether an attempt may have run, or may still. */
  readonly inDoubt?: boolean;
  /** Whether a refusal has come through a proxy, and so says nothing of the proxy's other tries. */
  readonly unsettled?: boolean;
}

/** Throws unless the call was answered. Only an update has a key. */
export function conclude({ attempt, inDoubt, unsettled }: Ending, idempotencyKey?: string): Answered {
  if (attempt.kind === "answered") {
    return attempt;
  }
  const last = errorOf(attempt, idempotencyKey);
  if (idempotencyKey === undefined || !(inDoubt || unsettled) || last.code === "outcome_unknown") {
    throw last;
  }
  const why = inDoubt ? "an attempt may have taken effect" : "a proxy may have made several attempts";
  const reason = `${why}, and the last one ended in ${last.message}`;
  throw new CallError("outcome_unknown", reason, idempotencyKey, { cause: last });
}

/** Takes one read or update through as many attempts as its deadline allows. */
export async function call(sender: Sender, isUpdate: boolean, deadlineMs: number): Promise<Ending> {
  const end = now() + deadlineMs;
  const minBusyRetryMs = Math.max(MIN_RETRY_MS, Math.min(deadlineMs / 4, MIN_BUSY_RETRY_MS));
  let patienceMs = sender.patient ? MAX_PATIENCE_MS : FIRST_PATIENCE_MS;
  let pauseMs = FIRST_PAUSE_MS;
  // Whether an attempt may have run, or may still. Only the service's own verdict can undo that.
  let inDoubt = false;
  let unsettled = false;
  const stalledOn: Node[] = [];
  let tried: Node | undefined;
  for (;;) {
    const began = now();
    const waitMs = Math.max(1, Math.min(Math.floor(end - now()), patienceMs));
    // A table's answer cannot end inside a block, so it may take however long the link needs.
    const mostMs = sender.patient ? Number.POSITIVE_INFINITY : end - now();
    // A retry has been rationed already.
    const isNewRead = !isUpdate && !sender.patient && tried === undefined;
    tried =
      isNewRead && sender.readerKey !== undefined
        ? sender.nodes.pickFor(sender.readerKey)
        : sender.nodes.pickAfter(tried, stalledOn);
    const { node, attempt }: Ended =
      isNewRead && !sender.nodes.admitsRead(tried)
        ? { node: tried, attempt: HELD_BACK }
        : await ask(sender, tried, waitMs, mostMs, !isUpdate);
    const stalled = now() - began >= STALL_MS;
    judge(sender.nodes, node, attempt, stalled);
    if (stalled) {
      stalledOn.push(node);
    }
    if (attempt.kind !== "lost" && attempt.token) {
      inDoubt = false;
      unsettled = false;
      sender.heard(node.url, attempt.token);
    }
    if (attempt.kind === "answered") {
      sender.pace.answered();
      return { attempt };
    }
    unsettled ||= isUpdate && attempt.kind === "refused" && attempt.proxied && !attempt.token;
    inDoubt ||= attempt.kind === "lost" ? attempt.sent : attempt.code === "outcome_unknown";
    if (attempt.code === "deadline" || attempt.code === "outcome_unknown") {
      patienceMs = Math.min(2 * patienceMs, MAX_PATIENCE_MS + Math.floor(sender.requestBytes / SLOWEST_BYTES_PER_MS));
    }
    const shortOfTime = attempt.code === "overloaded" || attempt.code === "deadline";
    const busy = attempt.kind === "refused" && attempt.code !== "conflict";
    // The last refusal through a proxy must leave time to settle it.
    const minRetryMs = unsettled ? 2 * minBusyRetryMs : busy && isUpdate && !inDoubt ? minBusyRetryMs : MIN_RETRY_MS;
    const last = attempt.kind === "lost" ? { ...attempt, message: `${node.url}: ${attempt.message}` } : attempt;
    const ending = { attempt: last, inDoubt, unsettled };
    for (;;) {
      const spareMs =
        WORTH_RETRYING.includes(attempt.code) && attempt !== RAN_WITHOUT_KEY ? end - now() - minRetryMs : 0;
      if (spareMs > 0) {
        // A random while, so that clients do not return in step.
        await sleep(Math.min(spareMs, (pauseMs * (1 + Math.random())) / 2));
      }
      if (spareMs <= 0 || now() >= end) {
        return ending;
      }
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
      // Where the cluster is short of time, a retry needs the client's pace to allow it.
      if (!shortOfTime || sender.pace.spend()) {
        break;
      }
      // Calls that waited for that would pile up. But an update in doubt has no refusal to give.
      if (!sender.pace.queues && !(isUpdate && inDoubt)) {
        return ending;
      }
    }
  }
}

/** Asks one node. A read that it keeps for unusually long goes to a second too, and the first answer stands. */
function ask(sender: Sender, node: Node, waitMs: number, mostMs: number, isRead: boolean): Promise<Ended> {
  const { nodes, pace, send } = sender;
  const began = now();
  const abandon = new AbortController();
  const first = send(node.url, waitMs, mostMs, abandon.signal);
  return new Promise((resolve, reject) => {
    // Two uploads that share a slow link would both be too slow.
    const hedgeMs = Math.max(pace.hedgeMs, sender.requestBytes / SLOWEST_BYTES_PER_MS);
    const hedge =
      isRead && hedgeMs < waitMs - MIN_RETRY_MS ? setTimeout(() => askSpare().catch(reject), hedgeMs) : undefined;
    first.then((attempt) => finish({ node, attempt }), reject);

    async function askSpare(): Promise<void> {
      const spare = pace.spend() ? nodes.pickBeside(node) : undefined;
      const leftMs = Math.max(1, Math.floor(began + waitMs - now()));
      const attempt = spare && (await send(spare.url, leftMs, leftMs, abandon.signal));
      if (spare && attempt?.kind === "answered") {
        nodes.refused(node);
        finish({ node: spare, attempt });
      }
    }

    function finish(ended: Ended): void {
      if (isRead && ended.attempt.kind === "answered") {
        pace.readTook(now() - began);
      }
      clearTimeout(hedge);
      resolve(ended);
      abandon.abort();
    }
  });
}

export function judge(nodes: Nodes, node: Node, attempt: Attempt, stalled: boolean): void {
  const code = attempt.kind === "refused" ? attempt.code : undefined;
  const unable = code === "unavailable" || code === "outcome_unknown";
  if (attempt.kind === "refused" && attempt.reason === THROTTLED_REASON) {
    nodes.refusedRead(node);
  }
  if (attempt.kind === "lost" && attempt.code === "unavailable" && !stalled) {
    nodes.unreachable(node);
  } else if (attempt.kind === "lost" || (unable && stalled)) {
    nodes.silent(node);
  } else if (code === "overloaded") {
    nodes.overloaded(node);
  } else if (unable) {
    nodes.refused(node);
  } else {
    nodes.served(node);
  }
}
