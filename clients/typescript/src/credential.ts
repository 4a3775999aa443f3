import { parse } from "./json.js";
import { forHeader, now } from "./platform.js";
import { type Attempt, type Headers, type Lost, NOT_RUN, type Refused, refusalOf } from "./transport.js";

export const UNAUTHENTICATED = 401;

/**
 * Gives an end user's token, or null once they have signed out. It is asked before each request, so it should keep the
 * token. With `renew`, a node has refused the last one, and it should get a new one.
 */
export type UserToken = (renew: boolean) => string | null | Promise<string | null>;

interface User {
  /** The issuer and the subject. */
  readonly name: string;
  readonly audiences: readonly unknown[];
}

type Granted = { readonly kind: "granted"; readonly headers: Headers };

/** What a client's requests show of their caller: nothing, a fixed key, or a user's token. */
export class Credential {
  /** The headers that bear the fixed key, if there is one. */
  readonly ofKey: Headers;
  readonly #userToken: UserToken | undefined;
  /** Calls that are refused together share one renewal. */
  #renewal: Promise<Granted | Refused | Lost> | undefined;
  #user: User | undefined;

  constructor(key: string | undefined, userToken: UserToken | undefined) {
    if (key?.trim() && userToken) {
      throw new RangeError("a client has a key or a userToken, and not both");
    }
    this.ofKey = key?.trim() ? bearing(key) : {};
    this.#userToken = userToken;
  }

  get isUsers(): boolean {
    return this.#userToken !== undefined;
  }

  get isNone(): boolean {
    return !this.isUsers && !("Authorization" in this.ofKey);
  }

  /** Makes one attempt, and makes it again with a new token if the node refuses the user's. */
  attempt(waitMs: number, send: (headers: Headers, spentMs: number) => Promise<Attempt>): Promise<Attempt> {
    return this.isUsers ? this.#attemptAsUser(waitMs, send) : send(this.ofKey, 0);
  }

  /** The headers of one request, or else why it cannot be sent. */
  async ask(renew: boolean, waitMs: number): Promise<Granted | Refused | Lost> {
    if (!this.#userToken) {
      return { kind: "granted", headers: this.ofKey };
    }
    if (renew) {
      this.#renewal ??= this.#askPage(this.#userToken, true, waitMs).finally(() => {
        this.#renewal = undefined;
      });
    }
    return this.#renewal ? within(waitMs, this.#renewal) : this.#askPage(this.#userToken, false, waitMs);
  }

  async #attemptAsUser(
    waitMs: number,
    send: (headers: Headers, spentMs: number) => Promise<Attempt>,
  ): Promise<Attempt> {
    const began = now();
    const once = async (renew: boolean) => {
      const asked = await this.ask(renew, began + waitMs - now());
      return asked.kind === "granted" ? send(asked.headers, now() - began) : asked;
    };
    const first = await once(false);
    if (first.kind !== "refused" || first.status !== UNAUTHENTICATED) {
      return first;
    }
    const second = await once(true);
    if (second.kind === "answered" || second === NOT_RUN || !first.proxied) {
      return second;
    }
    // A proxy's earlier try of the first request may have run while the token was still good.
    return second.kind === "lost" ? { ...second, sent: true } : { ...second, proxied: true };
  }

  #askPage(userToken: UserToken, renew: boolean, waitMs: number): Promise<Granted | Refused | Lost> {
    const asking = async () => this.#check(await userToken(renew));
    return within(
      waitMs,
      asking().catch((error) => unsent(`userToken failed: ${error}`)),
    );
  }

  /** Idempotency keys and answers are one user's, so neither a retry nor a watch may go on as another. */
  #check(token: string | null): Granted | Refused {
    if (!token) {
      return denied("the user is not signed in");
    }
    const user = userOf(token);
    const known = this.#user;
    if (user && (!known || isWithin(user, known))) {
      this.#user = user;
    } else if (user && known && !isWithin(known, user)) {
      return denied("the token is another user's: make a new client for each user who signs in");
    }
    return { kind: "granted", headers: bearing(token) };
  }
}

function bearing(secret: string): Headers {
  return { Authorization: `Bearer ${forHeader(secret.trim())}` };
}

/** Undefined for what is no JWT, which every node refuses. */
function userOf(token: string): User | undefined {
  try {
    const json = atob(`${token.split(".")[1]}`.replaceAll("-", "+").replaceAll("_", "/"));
    const { iss, aud, sub, client_id, azp } = parse(json) as Record<string, unknown>;
    return { name: JSON.stringify([iss, `${sub}`]), audiences: [aud ?? client_id ?? azp].flat() };
  } catch {
    return undefined;
  }
}

/**
 * Another audience may mean another key, and so another user. But a node refuses a token with the audiences of two keys, so one
 * that only adds some is the same user's.
 */
function isWithin(narrow: User, wide: User): boolean {
  return narrow.name === wide.name && narrow.audiences.every((each) => wide.audiences.includes(each));
}

function within<T>(waitMs: number, asked: Promise<T>): Promise<T | Lost> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => resolve(unsent("userToken gave no token in time")), waitMs);
    asked.then(resolve).finally(() => clearTimeout(timer));
  });
}

function unsent(message: string): Lost {
  return { kind: "lost", code: "unavailable", message, sent: false };
}

function denied(message: string): Refused {
  return refusalOf({ code: "unauthorized", message });
}
