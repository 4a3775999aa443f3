/** @import {Child} from "./dom.js" */
/** @import {Listing, Order, Reads} from "./market.js" */
import { art } from "./art.js";
import { button, el, link, show } from "./dom.js";
import { update } from "./market.js";
import { card, grid, price, stars } from "./parts.js";

/**
 * Each page is one watched read, and is drawn again whenever its result changes.
 * @typedef {{method: keyof Reads, fields: object, draw: (result: any) => Child[]}} Page
 */

const SESSION = { session: 1 };
const ITEMS = 18;

/** @type {<M extends keyof Reads>(method: M, fields: object, draw: (result: Reads[M]) => Child[]) => Page} */
const page = (method, fields, draw) => ({ method, fields, draw });

export const home = () => page("home", SESSION, drawHome);

/** @param {string} id */
export const product = (id) => page("product", { ...SESSION, product: number(id, "product") }, drawProduct);

/** @param {string} term */
export const search = (term) =>
  page("search", { ...SESSION, term: number(term, "tag"), items: ITEMS }, ({ listings }) => [
    el("h1", "", `Tag ${term}`),
    grid(listings),
  ]);

/** @param {string} id */
export const seller = (id) =>
  page("seller", { ...SESSION, seller: number(id, "seller"), items: ITEMS }, ({ shop }) => [
    el("h1", "", shop.name),
    grid(shop.listings),
  ]);

export const cart = () => page("cart", SESSION, drawCart);

export const orders = () => page("orders", { from: 1 }, drawOrders);

/** @param {Reads["home"]} result */
function drawHome({ featured, recent }) {
  const cards = featured.map((it) => card(it.product, it.title, price(it.base), el("span", "quiet", "list price")));
  const content = [el("h1", "", "Fine things for the desk"), el("div", "grid", ...cards)];
  if (recent.length > 0) content.push(el("h2", "", "Waiting in your cart"), grid(recent));
  return content;
}

/** @param {Reads["product"]} result */
function drawProduct({ listing, related }) {
  const { product, item, quote, rating, stock } = listing;
  const { percent, seller } = quote.discount;
  const details = el(
    "div",
    "details",
    el("h1", "", item.title),
    el(
      "p",
      "quiet",
      stars(rating),
      ` from ${rating.reviews} reviews · by `,
      link(`#/seller/${item.seller}`, "link", seller.name),
      " · ",
      link(`#/search/${item.term}`, "link", `tag ${item.term}`),
    ),
    el("p", "", item.description),
    el(
      "p",
      "",
      price(quote.total),
      el("span", "quiet", `${percent}% off, with ${quote.tax / 100}% tax · `),
      el("span", "quiet stock", `${stock.available} in stock`),
    ),
    button("Add to cart", "", async () => {
      await update("add_to_cart", { product });
      show("notice", `${item.title} is in your `, link("#/cart", "trace", "cart"), ".");
    }),
  );
  return [el("section", "product", art(item.title), details), el("h2", "", "You may also like"), grid(related)];
}

/** @param {Reads["cart"]} result */
function drawCart({ listings, total }) {
  const [first] = listings;
  const title = el("h1", "", "Your cart");
  if (!first) return [title, el("p", "quiet", "It is empty.")];
  const checkOut = button("Check out", "", async () => {
    await update("checkout", { ...SESSION, product: first.product });
    location.hash = "#/orders";
  });
  const sum = el("p", "between", el("span", "", "Total ", price(total)), checkOut);
  return [title, el("section", "sheet", ...listings.map(cartLine), sum)];
}

/** @param {Reads["orders"]} result */
function drawOrders(result) {
  const sheets = result.toReversed().map(orderSheet);
  return [el("h1", "", "Your orders"), ...(sheets.length > 0 ? sheets : [el("p", "quiet", "None yet.")])];
}

/** @param {Listing} listing */
function cartLine({ product, item, quote }) {
  const remove = button("Remove", "plain", () => update("remove_from_cart", { product }));
  const title = link(`#/product/${product}`, "", el("h3", "", item.title));
  return el("div", "line", art(item.title), title, price(quote.total), remove);
}

/** @param {Order} order */
function orderSheet({ number, status, total, lines }) {
  const badge = el("span", `status ${status.toLowerCase()}`, words(status));
  const rows = lines.map((line) =>
    el(
      "p",
      "between",
      el("span", "", link(`#/product/${line.product}`, "link", `No. ${line.product}`), `, ${words(line.state)}`),
      price(line.price),
    ),
  );
  return el("section", "sheet", el("div", "between", el("h3", "", `Order ${number}`), badge, price(total)), ...rows);
}

/** @param {string} constant */
function words(constant) {
  return constant.toLowerCase().replace("_", " ");
}

/**
 * @param {string} text
 * @param {string} what
 */
function number(text, what) {
  if (!/^\d{1,9}$/.test(text)) throw new Error(`No ${what} is called “${text}”. They go by number, such as 12.`);
  return Number(text);
}
