import { now, pause } from "./clock.js";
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
 * @property {{orders: Order[], products: Card[]}} orders_page
 */

/** @typedef {{method: string, argument: string, heights: Record<string, number>, frame: string, sub_reads: number}} Receipt */

/** The shop has no sign-in: every visitor is this seeded user. */
const USER = 7;
const TRY_MS = 4000;
const RETRYING_MS = 10_000;
const PAUSE_MS = 250;
const WORTH_RETRYING = ["unavailable", "overloaded", "deadline", "conflict", "outcome_unknown"];
const LOST_REPLY = {
  error: { code: "outcome_unknown", message: "That may or may not have gone through. Check before you try again." },
};

/** A call's failure, with the cluster's code for it. */
export class Failure extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** The newest token, which keeps a page from being older than the shopper's last change. */
let newest = { token: "", frame: 0n };

/**
 * Shows a read's answer, and again whenever it changes, until the signal. It throws if the watch is refused.
 * @param {keyof Reads} method
 * @param {object} fields
 * @param {AbortSignal} signal
 * @param {(answer: Receipt & {result: any, error?: {message: string}}) => void} show
 * @param {(time: number) => void} vouch hears until when the answer that is shown counts as the present one
 */
export async function watch(method, fields, signal, show, vouch) {
  const argument = JSON.stringify({ user: USER, ...fields });
  while (!signal.aborted) {
    const { token, frame } = newest;
    const request = { body: argument, headers: { "Stillframe-Token": token }, signal };
    const error = await listen(`/v1/watch/storefront/${method}`, request, (name, data, freshUntil) => {
      if (BigInt(data.frame) < frame) throw new Error("the answer is older than the token");
      keepToken(data);
      if (name === "answer") show({ ...data, method, argument });
      vouch(freshUntil);
    }).catch(() => undefined);
    if (signal.aborted) return;
    vouch(0);
    if (error && !dropsToken(error.code, token) && !WORTH_RETRYING.includes(error.code)) throw new Failure(error);
    await pause(PAUSE_MS);
  }
}

/**
 * Its tries share one idempotency key, so it happens at most once. It throws unless it is known to have happened.
 * @param {"pick" | "remove_from_cart" | "buy"} method
 * @param {object} fields
 */
export async function update(method, fields) {
  const body = JSON.stringify({ user: USER, ...fields });
  const key = crypto.randomUUID();
  // The cluster forgets a key after ten minutes, so no try may follow a long sleep.
  const givesUpAt = now() + RETRYING_MS;
  for (let inDoubt = false; ; ) {
    const { token } = newest;
    const answer = await post(`/v1/update/storefront/${method}`, body, key, token).catch(() => LOST_REPLY);
    keepToken(answer);
    if (!answer.error) return answer.result;
    const { code } = answer.error;
    inDoubt ||= code === "outcome_unknown";
    if (dropsToken(code, token) || WORTH_RETRYING.includes(code)) {
      await pause(PAUSE_MS);
      if (now() < givesUpAt) continue;
    }
    // A later try's failure says nothing about the one whose reply was lost.
    throw new Failure(inDoubt ? LOST_REPLY.error : answer.error);
  }
}

/**
 * @param {string} path
 * @param {string} body
 * @param {string} key
 * @param {string} token
 */
async function post(path, body, key, token) {
  const headers = { "Idempotency-Key": key, "Stillframe-Token": token };
  return (await fetch(path, { method: "POST", body, headers, signal: AbortSignal.timeout(TRY_MS) })).json();
}

/** @param {{token?: string, frame: string}} answer */
function keepToken({ token, frame }) {
  if (token && BigInt(frame) > newest.frame) newest = { token, frame: BigInt(frame) };
}

/**
 * Forgets the token if the demo was started again, and it is the last cluster's.
 * @param {string} code
 * @param {string} sent the token of the call that has failed, which another call may have forgotten already
 */
function dropsToken(code, sent) {
  if (code !== "bad_token" || !sent) return false;
  if (newest.token === sent) newest = { token: "", frame: 0n };
  return true;
}
