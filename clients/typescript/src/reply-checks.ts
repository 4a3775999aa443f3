// Holds a reply to what its request sent. A proxy may drop some of that, or answer from a cache. Such a reply counts as
// lost, so the call is tried again.

import {
  type Attempt,
  type Head,
  type Headers,
  interpret,
  type Lost,
  NOT_RUN,
  type Refused,
  type Token,
} from "./transport.js";

const ISSUED = /^[\w-]{32}/;
const IN_QUERY = /[?&]token=([^&]*)/;
const TOKEN_CHARS = 8;
const ADVICE =
  "The nodes must be of release 0.6.0 or later. A proxy must pass on the query, Idempotency-Key and every Stillframe- header, and must not cache replies";

/** Ends its call, since each further try could run the update again. */
export const RAN_WITHOUT_KEY: Refused = {
  kind: "refused",
  code: "outcome_unknown",
  message: `the reply does not repeat the idempotency key. ${ADVICE}`,
  token: undefined,
  status: undefined,
  proxied: false,
};

/** What a reply comes to. One from the state must repeat its request, unless that is a plain read, which its token is enough to check. */
export function judge(request: Headers, direct: boolean, head: Head, json: string): Attempt {
  const told = mismatch(request, head) ?? interpret(direct, head, json);
  if (head.obeyed !== undefined || told.kind === "lost" || (told.token === undefined && told !== NOT_RUN)) {
    return told;
  }
  if (request["Idempotency-Key"]) {
    return RAN_WITHOUT_KEY;
  }
  return (request["Stillframe-Consistency"]?.toLowerCase() ?? "frame") === "frame"
    ? told
    : {
        kind: "lost",
        code: "unavailable",
        message: `the reply does not repeat the consistency. ${ADVICE}`,
        sent: true,
      };
}

/** Undefined unless the reply repeats another consistency, end of a token or idempotency key than the request's. */
function mismatch(request: Headers, { obeyed }: Head): Attempt | undefined {
  const key = request["Idempotency-Key"] ?? "";
  const consistency = request["Stillframe-Consistency"]?.toLowerCase() ?? (key ? "fresh" : "frame");
  const asked = `${consistency},${request["Stillframe-Token"]?.trim().slice(-TOKEN_CHARS) ?? ""},${key}`;
  if (obeyed === undefined || obeyed === asked) {
    return undefined;
  }
  const message = `the reply is to '${obeyed}', not to '${asked}'. ${ADVICE}`;
  return key && /^[^,]*,[^,]*,$/.test(obeyed)
    ? RAN_WITHOUT_KEY
    : { kind: "lost", code: "unavailable", message, sent: true };
}

export function checkRead(sent: Token, reply: Attempt): Attempt {
  const got = reply.kind === "lost" ? undefined : reply.token;
  return got === undefined || BigInt(got.frame) >= BigInt(sent.frame) ? reply : unheeded(sent.frame);
}

/** A retry gets the frame of its first reply, but a token as new as the one that it sent. */
export function checkUpdate(sent: Token, reply: Attempt): Attempt {
  const checked = checkRead(sent, reply);
  const text = checked === reply || reply.kind === "lost" ? "" : (reply.token?.text ?? "");
  return (frameIn(text) ?? 0n) >= BigInt(sent.frame) ? reply : checked;
}

/** A page is of the very frame of the token in its path, and changes begin there. A node of release 0.5.0 does not say where. */
export function checkTable(path: string, reply: Attempt): Attempt {
  const asked = frameIn(IN_QUERY.exec(path)?.[1] ?? "");
  if (asked === undefined || reply.kind !== "answered") {
    return reply;
  }
  const frame = BigInt(reply.token.frame);
  const { rows, since = `${asked}` } = reply.body;
  return (rows ? frame === asked : frame >= asked && since === `${asked}`) ? reply : unheeded(`${asked}`);
}

/** A token's text begins with its version and its frame. Undefined for any other text. */
export function frameIn(token: string): bigint | undefined {
  if (!ISSUED.test(token)) {
    return undefined;
  }
  const start = atob(token.slice(0, 12).replaceAll("-", "+").replaceAll("_", "/"));
  return new DataView(Uint8Array.from(start, (each) => each.charCodeAt(0)).buffer).getBigInt64(1);
}

function unheeded(frame: string): Lost {
  const message = `the reply ignores the token that was sent, of the frame ${frame}. ${ADVICE}`;
  return { kind: "lost", code: "unavailable", message, sent: true };
}
