/** @import {Child} from "./dom.js" */
/** @import {Listing, Rating, Receipt} from "./market.js" */
import { art } from "./art.js";
import { el, link } from "./dom.js";

/** @param {number} cents */
export function price(cents) {
  return el("span", "price", (cents / 100).toLocaleString("en", { style: "currency", currency: "USD" }));
}

/** @param {Rating} rating */
export function stars({ reviews, stars }) {
  return el("span", "stars", reviews > 0 ? `★ ${(stars / reviews).toFixed(1)}` : "New");
}

/**
 * @param {number} product
 * @param {string} title
 * @param {Child[]} facts
 */
export function card(product, title, ...facts) {
  const caption = el("div", "caption", el("h3", "", title), el("p", "between", ...facts));
  return link(`#/product/${product}`, "card", art(title), caption);
}

/** @param {Listing[]} listings */
export function grid(listings) {
  const cards = listings.map((it) => card(it.product, it.item.title, price(it.quote.total), stars(it.rating)));
  return cards.length > 0 ? el("div", "grid", ...cards) : el("p", "quiet", "Nothing here.");
}

/**
 * What it took to make a page, and the moment that it shows.
 * @param {Receipt} receipt
 */
export function footer({ method, argument, heights, frame, sub_reads }) {
  const moment = new Date(Number(BigInt(frame) / 1000n)).toISOString().slice(11, 23);
  const calls = el("span", "figure", `${sub_reads} ${sub_reads === 1 ? "call" : "calls"}`);
  const trace = new URLSearchParams({ read: `storefront.${method}`, argument });
  return [
    el("span", "", "This page took ", calls, `, and shows the whole market as of ${moment} UTC`),
    ...Object.entries(heights).map(([group, height]) => el("span", "height", `${group} #${height}`)),
    link(`/console#${trace}`, "trace", "Trace it in the console"),
  ];
}
