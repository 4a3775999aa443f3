/** @import {Child} from "./dom.js" */
/** @import {Listing, Order, Reads} from "./market.js" */
import { art } from "./art.js";
import { button, el, link } from "./dom.js";
import { update } from "./market.js";
import { card, grid, price, stars } from "./parts.js";
import { notify, report } from "./status.js";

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
  page("search", { ...SESSION, term: number(term, "tag"), items: ITEMS + 1 }, ({ listings }) => [
    el("h1", "", `Tag ${term}`),
    ...shelf(listings),
  ]);

/** @param {string} id */
export const seller = (id) =>
  page("seller", { ...SESSION, seller: number(id, "seller"), items: ITEMS + 1 }, ({ shop }) => [
    el("h1", "", shop.name),
    ...shelf(shop.listings),
  ]);

export const cart = () => page("cart", SESSION, drawCart);

export const orders = () => page("orders_page", {}, drawOrders);

/** @param {Listing[]} listings one more than are shown, if there are more */
function shelf(listings) {
  const cut = listings.length > ITEMS ? [el("p", "quiet", `Only the first ${ITEMS} are shown.`)] : [];
  return [grid(listings.slice(0, ITEMS)), ...cut];
}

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
  const confirm = () => notify(`${item.title} is in your `, link("#/cart", "trace", "cart"), ".");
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
    stock.available > 0
      ? button("Add to cart", "", () => update("pick", { product }).then(confirm, report))
      : el("span", "status sold_out", "Sold out"),
  );
  return [el("section", "product", art(item.title), details), el("h2", "", "You may also like"), grid(related)];
}

/** @param {Reads["cart"]} result */
function drawCart({ listings, total }) {
  const title = el("h1", "", "Your cart");
  if (listings.length === 0) return [title, el("p", "quiet", "It is empty.")];
  const buy = button("Check out", "", () => checkOut(listings));
  const sum = el("p", "between", el("span", "", "Total ", price(total)), buy);
  const lines = [...new Map(listings.map((listing) => [listing.product, listing])).values()].map((listing) =>
    cartLine(listing, listings.filter(({ product }) => product === listing.product).length),
  );
  return [title, el("section", "sheet", ...lines, sum)];
}

/**
 * The order is refused unless it has just these lines, at these prices.
 * @param {Listing[]} shown
 */
function checkOut(shown) {
  const lines = shown.map(({ product, quote }) => ({ product, price: quote.total }));
  const from = location.hash;
  const showOrder = () =>
    location.hash === from
      ? location.assign("#/orders")
      : notify("Your ", link("#/orders", "trace", "order"), " has been placed.");
  return update("buy", { ...SESSION, lines }).then(showOrder, report);
}

/** @param {Reads["orders_page"]} result */
function drawOrders({ orders, products }) {
  const titles = new Map(products.map(({ product, title }) => [product, title]));
  const sheets = orders.map((order) => orderSheet(order, titles));
  if ((orders.at(-1)?.number ?? 1) > 1) sheets.push(el("p", "quiet", `Only the newest ${orders.length} are shown.`));
  return [el("h1", "", "Your orders"), ...(sheets.length > 0 ? sheets : [el("p", "quiet", "None yet.")])];
}

/**
 * @param {Listing} listing
 * @param {number} units
 */
function cartLine({ product, item, quote, stock }, units) {
  const label = units > 1 ? `Remove all ${units}` : "Remove";
  const remove = button(label, "plain", () => update("remove_from_cart", { product }).then(() => notify(), report));
  const title = link(`#/product/${product}`, "", el("h3", "", units > 1 ? `${units} × ${item.title}` : item.title));
  if (stock.available < units) {
    title.append(el("span", "status sold_out", stock.available > 0 ? `Only ${stock.available} in stock` : "Sold out"));
  }
  return el("div", "line", art(item.title), title, price(units * quote.total), remove);
}

/**
 * @param {Order} order
 * @param {Map<number, string>} titles
 */
function orderSheet({ number, status, total, lines }, titles) {
  const badge = el("span", `status ${status.toLowerCase()}`, words(status));
  const rows = lines.map((line) =>
    el(
      "p",
      "between",
      el(
        "span",
        "",
        link(`#/product/${line.product}`, "link", titles.get(line.product) ?? ""),
        `, ${words(line.state)}`,
      ),
      price(line.price),
    ),
  );
  // The last unit may go between a checkout and its reservation, and the cart is empty by then.
  const rest = lines.filter((line) => line.state === "RELEASED");
  if (rest.length > 0) rows.push(button("Put the rest back in the cart", "plain", () => putBack(rest).catch(report)));
  return el("section", "sheet", el("div", "between", el("h3", "", `Order ${number}`), badge, price(total)), ...rows);
}

/** @param {Order["lines"]} lines */
async function putBack(lines) {
  for (const { product } of lines) await update("pick", { product });
  notify("They are in your ", link("#/cart", "trace", "cart"), ".");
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
