// Holds a reply to the token that its request sent. A proxy may drop that token, or answer from a cache. Such a reply counts as
// lost, so the call is tried again.

import type { Attempt, Lost, Token } from "./transport.js";

const ISSUED = /^[\w-]{32}/;
const IN_QUERY = /[?&]token=([^&]*)/;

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
  const advice = "A proxy must pass on the query and every Stillframe- header, and must not cache replies";
  const message = `the reply ignores the token that was sent, of the frame ${frame}. ${advice}`;
  return { kind: "lost", code: "unavailable", message, sent: true };
}
