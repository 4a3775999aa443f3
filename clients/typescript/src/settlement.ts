import { call, type Ending, FIRST_PATIENCE_MS, type Sender } from "./call.js";
import { now } from "./platform.js";
import { NOT_RUN, type Refused, TOO_LARGE } from "./transport.js";

const MOST_CHECKED = 1024;
const HEAD_TOO_LONG = 431;
/** After this long, a group may no longer know that a call ran. */
const LEAST_KEY_LIFE_MS = 305_000;
/** What a node says of a request's head, before any group is asked, and so of every try alike. */
const MALFORMED: readonly unknown[] = [400, 404, 414, HEAD_TOO_LONG];

/** The requests of one update. */
export interface Requests {
  readonly tries: Sender;
  /** Asks whether the client's key may make this update. */
  check(): Sender;
  settle(withArgument: boolean): Sender;
  /** Whether a bar on the call's present name leaves no try that can run. */
  barCoversAll(): boolean;
}

/**
 * Makes an update's refusal certain. A proxy may send a request again without saying so, and a node's refusal covers
 * only the try that it saw. So one that has come through a proxy is reported only once the group has barred all of that
 * call's tries.
 */
export class Settlement {
  /** The services for which no node has refused the key. */
  readonly #checked = new Set<string>();

  /** @param hasKey whether its requests bear a key: its own, or one that a proxy turns out to add */
  constructor(private hasKey: boolean) {}

  async run(service: string, requests: Requests, deadlineMs: number): Promise<Ending> {
    const began = now();
    const end = began + deadlineMs;
    const denial = this.hasKey && !this.#checked.has(service) && (await this.#check(service, requests, deadlineMs));
    if (denial) {
      return { attempt: denial };
    }
    const ending = await call(requests.tries, true, end - now());
    const refusal = ending.attempt;
    if (!ending.unsettled || refusal.kind !== "refused" || refusal.code === "outcome_unknown") {
      return ending;
    }
    const { attempt: reply } = await call(requests.settle(refusal.status !== TOO_LARGE), true, end - now());
    if (reply.kind === "lost") {
      return ending;
    }
    if (reply.kind === "answered" || reply.token) {
      return { attempt: reply };
    }
    const barred = reply === NOT_RUN && now() - began < LEAST_KEY_LIFE_MS && requests.barCoversAll();
    if (barred || this.#holdsForEveryTry(refusal, reply, ending)) {
      return { attempt: refusal };
    }
    if (reply.code === "unauthorized") {
      this.hasKey = true;
      this.#checked.delete(service);
    }
    return ending;
  }

  /** A wrong key can settle nothing, so it must be found before any update is sent. No other reply stops the update. */
  async #check(service: string, requests: Requests, deadlineMs: number): Promise<Refused | undefined> {
    const waitMs = Math.max(1, Math.min(Math.floor(deadlineMs / 2), FIRST_PATIENCE_MS));
    const { nodes, send } = requests.check();
    const reply = await send(nodes.pickAfter(undefined, []).url, waitMs, waitMs, new AbortController().signal);
    if (reply.kind === "refused" && reply.code === "unauthorized") {
      return reply;
    }
    if (this.#checked.size >= MOST_CHECKED) {
      this.#checked.clear();
    }
    this.#checked.add(service);
    return undefined;
  }

  /** If any node may have let an earlier try in, the settle request is refused in other words. */
  #holdsForEveryTry(refusal: Refused, reply: Refused, { inDoubt }: Ending): boolean {
    if (inDoubt && reply.status === HEAD_TOO_LONG) {
      // An earlier try may have had a user's shorter token.
      return false;
    }
    const alike = reply.code === "unauthorized" ? !this.hasKey : MALFORMED.includes(reply.status);
    return alike && reply.message === refusal.message;
  }
}
