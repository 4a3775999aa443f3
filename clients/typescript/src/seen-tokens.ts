import { frameIn } from "./reply-checks.js";
import type { Token } from "./transport.js";

/** A token that descends from one of a lost history ends with that one's frame. */
const MARKED = /^.{32}[0-9a-f]{16}$/;
const BOTH_ENDS = /^([^~]+)~([\w-]{32}.*)$/;

export interface Span {
  readonly newest: Token;
  readonly oldest: Token;
  /** How often the client had forgotten its tokens by then. */
  readonly forgets: number;
}

/**
 * The tokens that a client has seen. Any of them may be of a history that a group has lost, and only the answer to a call that
 * sent it can stand in for it. So a call sends the span of all the others, by its two ends.
 */
export class SeenTokens {
  #span: Span | undefined;
  #forgets = 0;
  /** The table whose follower gave the only token, if one did. */
  #onlyTable: string | undefined;

  /** Takes the token of the answer to a call that sent this span, or none. */
  answered(sent: Span | undefined, token: Token): void {
    if (sent !== undefined && sent.forgets !== this.#forgets) {
      // Its mark would bring back what was forgotten. With the dot, only its frame counts.
      this.observe(MARKED.test(token.text) ? { frame: token.frame, text: `${token.text}.` } : token);
      return;
    }
    const span = this.#span;
    if (sent !== undefined && span !== undefined && since(span.oldest) >= since(sent.oldest)) {
      const oldest = since(span.oldest) > since(sent.newest) ? span.oldest : sent.newest;
      this.#span = isAfter(span.newest, sent.newest) ? { ...span, oldest } : undefined;
    }
    if (sent === undefined || !isAfter(sent.newest, token)) {
      this.observe(token);
    } else {
      // A retry gets the frame of its first reply, but a token as new as the one that it sent.
      this.observe(MARKED.test(token.text) ? { frame: sent.newest.frame, text: token.text } : sent.newest);
    }
  }

  /** Takes the tokens of a watch that is sent now. Each of its events answers the one before. */
  stream(): (token: Token) => void {
    const forgets = this.#forgets;
    let sent = this.#span;
    return (token) => {
      this.answered(sent, token);
      sent = { newest: token, oldest: token, forgets };
    };
  }

  /** Takes the answer to a follower's request. It stands in only for a token of the same table, which that request sent. */
  followed(path: string, token: Token): void {
    const table = path.slice(0, path.lastIndexOf("/"));
    const alone =
      this.#span === undefined || (table === this.#onlyTable && path.includes(`token=${this.#span.newest.text}`));
    this.#span = alone ? undefined : this.#span;
    this.observe(token);
    this.#onlyTable = alone ? table : undefined;
  }

  observe(token: Token): void {
    this.#onlyTable = undefined;
    const { newest, oldest } = this.#span ?? { newest: token, oldest: token };
    this.#span = {
      newest: isAfter(token, newest) ? token : newest,
      oldest: since(token) < since(oldest) ? token : oldest,
      forgets: this.#forgets,
    };
  }

  /** One token that stands for the whole span. */
  handOn(): Token | undefined {
    const { newest, header } = this;
    return newest && { frame: newest.frame, text: header ?? newest.text };
  }

  /** Takes a token, which another client may have handed on. */
  takeOver({ frame, text }: Token): void {
    const [, newest = text, oldest] = BOTH_ENDS.exec(text) ?? [];
    this.observe({ frame, text: newest });
    if (oldest !== undefined) {
      this.observe({ frame: `${frameIn(oldest)}`, text: oldest });
    }
  }

  forget(): void {
    this.#span = undefined;
    this.#forgets++;
  }

  get span(): Span | undefined {
    return this.#span;
  }

  get newest(): Token | undefined {
    return this.#span?.newest;
  }

  /** What a call sends as its token. */
  get header(): string | undefined {
    const { newest, oldest } = this.#span ?? {};
    return newest?.text === oldest?.text ? newest?.text : `${newest?.text}~${oldest?.text}`;
  }
}

function isAfter(token: Token, other: Token): boolean {
  return BigInt(token.frame) > BigInt(other.frame);
}

/** The first frame that a token stands for. */
function since(token: Token): bigint {
  return BigInt(MARKED.test(token.text) ? `0x${token.text.slice(32)}` : token.frame);
}
