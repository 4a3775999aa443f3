import type { Token } from "./transport.js";

/**
 * The newest token of a client's own calls, and the newest that it has from elsewhere. Only the first shows whether the client
 * has seen updates that a group then lost, so a later one from elsewhere must not replace it.
 */
export class SeenTokens {
  #own: Token | undefined;
  #observed: Token | undefined;

  answered(token: Token): void {
    this.#own = newer(this.#own, token);
  }

  observe(token: Token): void {
    this.#observed = newer(this.#observed, token);
  }

  forget(): void {
    this.#own = undefined;
    this.#observed = undefined;
  }

  get newest(): Token | undefined {
    return this.#observed === undefined ? this.#own : newer(this.#own, this.#observed);
  }

  /** What a call sends as its token. */
  get header(): string | undefined {
    const newest = this.newest;
    return this.#own === undefined || newest === this.#own ? newest?.text : `${newest?.text}~${this.#own.text}`;
  }
}

function newer(kept: Token | undefined, seen: Token): Token {
  return kept === undefined || BigInt(seen.frame) > BigInt(kept.frame) ? seen : kept;
}
