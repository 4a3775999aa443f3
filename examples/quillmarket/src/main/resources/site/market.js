import { listen } from "./watch.js";

/** @typedef {{reviews: number, stars: number}} Rating */

/**
 * @typedef {object} Listing
 * @property {number} product
 * @property {{title: string, description: string, seller: number, term: number}} item
 * @property {{available: number}} stock
 * @property {Rating} rating
 * @property {{total: number, tax: number, discount: {percent: number, seller: {name: string, since: number}}}} quote
 */

/** @typedef {{product: number, title: string, base: number}} Card */
/** @typedef {{product: number, price: number, state: string}} Line */
/** @typedef {{number: number, status: string, total: number, lines: Line[]}} Order */

/**
 * What each of the storefront's reads returns.
 * @typedef {object} Reads
 * @property {{featured: Card[], recent: Listing[]}} home
 * @property {{listing: Listing, related: Listing[]}} product
 * @property {{listings: Listing[]}} search
 * @property {{shop: {name: string, listings: Listing[]}}} seller
 * @property {{listings: Listing[], total: number}} cart
 * @property {Order[]} orders
 */

/** @typedef {{method: string, argument: string, heights: Record<string, number>, frame: string, sub_reads: number}} Receipt */

/** The shop has no sign-in: every visitor is this seeded user. */
const USER = 7;
const TRIES = 3;
const PAUSE_MS = 250;
const WORTH_RETRYING = ["unavailable", "overloaded", "deadline", "conflict", "outcome_unknown"];

/** The newest token, which keeps a page from being older than the shopper's last change. */
let newest = { token: "", frame: 0n };

/**
 * Shows a read's answer, and again whenever it changes, until the signal. It throws if the watch is refused.
 * @param {keyof Reads} method
 * @param {object} fields
 * @param {AbortSignal} signal
 * @param {(answer: Receipt & {result: any, error?: {message: string}}) => void} show
 * @param {(ms: number) => void} vouch hears for how much longer the answer that is shown counts as the present one
 */
export async function watch(method, fields, signal, show, vouch) {
  const argument = JSON.stringify({ user: USER, ...fields });
  while (!signal.aborted) {
    const request = { body: argument, headers: { "Stillframe-Token": newest.token }, signal };
    // When the request reached the node, going by the quickest event. A slower one has used up some of its time.
    let askedAt = Number.POSITIVE_INFINITY;
    const error = await listen(`/v1/watch/storefront/${method}`, request, (name, data) => {
      keepToken(data);
      if (name === "answer") show({ ...data, method, argument });
      const now = performance.now();
      askedAt = Math.min(askedAt, now - data.sent_ms);
      vouch(Math.max(0, askedAt + data.sent_ms + data.fresh_ms - now));
    }).catch(() => undefined);
    if (signal.aborted) return;
    vouch(0);
    if (error && !dropsToken(error.code) && !WORTH_RETRYING.includes(error.code)) throw new Error(error.message);
    await new Promise((resume) => setTimeout(resume, PAUSE_MS));
  }
}

/**
 * Its retries share one idempotency key, so it happens at most once.
 * @param {"add_to_cart" | "remove_from_cart" | "checkout"} method
 * @param {object} fields
 */
export async function update(method, fields) {
  const argument = JSON.stringify({ user: USER, ...fields });
  await post(`/v1/update/storefront/${method}`, argument, { "Idempotency-Key": crypto.randomUUID() });
}

/**
 * @param {string} path
 * @param {string} body
 * @param {Record<string, string>} headers
 */
async function post(path, body, headers) {
  for (let tries = 1; ; tries++) {
    const response = await fetch(path, {
      method: "POST",
      body,
      headers: { ...headers, "Stillframe-Token": newest.token },
    });
    const answer = await response.json();
    if (response.ok) {
      keepToken(answer);
      return answer;
    }
    const { code, message } = answer.error;
    if (!dropsToken(code) && (tries >= TRIES || !WORTH_RETRYING.includes(code))) throw new Error(message);
  }
}

/** @param {{token?: string, frame: string}} answer */
function keepToken({ token, frame }) {
  if (token && BigInt(frame) > newest.frame) newest = { token, frame: BigInt(frame) };
}

/**
 * Forgets the token if the demo was started again, and it is the last cluster's.
 * @param {string} code
 */
function dropsToken(code) {
  if (code !== "bad_token" || !newest.token) return false;
  newest = { token: "", frame: 0n };
  return true;
}
