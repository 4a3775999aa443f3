import { CallError, type Code } from "./error.js";
import { parse } from "./json.js";

export const MAX_ANSWER_BYTES = 256 << 20;
/** A node puts this on every refusal. Without it, a failure may be a gateway's, made after the node had acted. */
export const VERDICT = "stillframe-verdict";
/** By this a node repeats what the call asked for. */
export const OBEYED = "stillframe-obeyed";
export const TOO_LARGE = 413;
const PAGE_START = '{"rows":[';

/** What a client has seen: a frame in decimal, and the text by which the cluster vouches for it. */
export interface Token {
  readonly frame: string;
  readonly text: string;
}

export interface AnswerBody {
  result: unknown;
  frame: string;
  token: string;
  heights?: Record<string, number>;
  read_heights?: Record<string, number>;
  trace?: unknown;
  rows?: unknown[];
  next?: string | null;
  changes?: unknown[];
  since?: string;
  more?: boolean;
}

export interface ErrorBody {
  code: Code;
  reason?: string;
  rejection_code?: string;
  message?: string;
}

export interface Answered {
  readonly kind: "answered";
  readonly token: Token;
  readonly body: AnswerBody;
  readonly json: string;
}

export interface Refused {
  readonly kind: "refused";
  readonly code: Code;
  readonly message: string;
  readonly token: Token | undefined;
  readonly status: number | undefined;
  /** Whether it may have come through a proxy, which may have sent the request more than once. */
  readonly proxied: boolean;
  /** Which limit an overloaded node has met. */
  readonly reason?: string | undefined;
  /** The code that a service gave its refusal. */
  readonly rejectionCode?: string | undefined;
}

/** A group's word that no try of an update has run, and that none can. */
export const NOT_RUN: Refused = {
  kind: "refused",
  code: "not_found",
  message: "the update has not run",
  token: undefined,
  status: 200,
  proxied: false,
};

/** Nothing came back, or nothing that a node said. */
export interface Lost {
  readonly kind: "lost";
  readonly code: "deadline" | "unavailable";
  readonly message: string;
  readonly sent: boolean;
}

/** How one request to one node ended. */
export type Attempt = Answered | Refused | Lost;

export type Headers = Record<string, string>;

export interface Head {
  readonly status: number | undefined;
  readonly isVerdict: boolean;
  readonly obeyed: string | undefined;
}

/** A reply whose body is still arriving. */
export interface Stream extends Head {
  readonly parts: AsyncIterable<Uint8Array>;
}

/** Makes single requests. It is all that differs between Node and browsers. */
export interface Transport {
  /** Gives up after a second. */
  get(url: string, headers: Headers): Promise<unknown>;
  /** With no body it is a GET. With the wait for a ticket, or for an answer that keeps arriving, it may take `mostMs`. */
  attempt(
    url: string,
    headers: Headers,
    body: string | undefined,
    waitMs: number,
    mostMs: number,
    abandon: AbortSignal,
  ): Promise<Attempt>;
  /** Posts a request whose reply may have no end. */
  open(url: string, headers: Headers, body: string, abandon: AbortSignal): Promise<Stream>;
  close(): void;
}

/** The node gets less than we wait, so that its own account of a delay can still reach us. */
export function withDeadline(headers: Headers, waitMs: number): Headers {
  return { ...headers, "Stillframe-Deadline-Ms": `${waitMs - Math.floor(waitMs / 10)}` };
}

/** @param heard runs as each part comes */
export async function textOf({ parts }: Stream, heard?: () => void): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  for await (const part of parts) {
    heard?.();
    text += decoder.decode(part, { stream: true });
    if (text.length > MAX_ANSWER_BYTES) {
      throw new Error("the answer has no end");
    }
  }
  return text;
}

export function refusalOf({ code, reason, rejection_code: rejectionCode, message = "" }: ErrorBody): Refused {
  return { kind: "refused", code, reason, rejectionCode, message, token: undefined, status: undefined, proxied: false };
}

export function errorOf(failure: Refused | Lost, idempotencyKey?: string): CallError {
  const rejectionCode = failure.kind === "refused" ? failure.rejectionCode : undefined;
  return new CallError(failure.code, failure.message, idempotencyKey, { rejectionCode });
}

export function interpret(direct: boolean, { status, isVerdict }: Head, json: string): Attempt {
  const body = withoutRows(json) ?? tryParse(json);
  const token =
    typeof body.token === "string" && /^-?\d+$/.test(`${body.frame}`)
      ? { frame: `${body.frame}`, text: body.token }
      : undefined;
  const answers = body.result !== undefined || Array.isArray(body.rows ?? body.changes);
  if (status === 200 && answers && token) {
    return { kind: "answered", token, body: body as AnswerBody, json };
  }
  if (status === 200 && body.ran === false) {
    return NOT_RUN;
  }
  if (isVerdict && typeof body.error?.code === "string") {
    return { ...refusalOf(body.error), token, status, proxied: !direct };
  }
  // Such as a gateway's error, which says nothing of what the node did.
  return {
    kind: "lost",
    code: "unavailable",
    message: `status ${status} in a reply that is not a node's`,
    sent: true,
  };
}

/** All of a table's page but its rows, which a follower parses while the node makes the next page. */
function withoutRows(json: string): ReturnType<typeof tryParse> | undefined {
  const rest = json.startsWith(PAGE_START) ? tryParse(PAGE_START + json.slice(json.lastIndexOf("]"))) : {};
  return rest.next !== undefined && rest.frame && rest.token ? rest : undefined;
}

function tryParse(json: string): Partial<AnswerBody> & {
  ran?: unknown;
  error?: ErrorBody;
} {
  try {
    return parse(json) ?? {};
  } catch {
    return {};
  }
}

/** A request never leaves this long after its time has ended, as it would if the machine slept while it got ready. */
export const OVERDUE_MS = 1_000;
export const OVERDUE: Lost = { kind: "lost", code: "deadline", message: "too late to be sent", sent: false };
