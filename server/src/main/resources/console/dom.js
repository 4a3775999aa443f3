/** @typedef {Node | string} Child */

/**
 * Makes an element. Strings become text, and never markup.
 * @param {string} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function byId(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} named ${id}`);
  return element;
}

/**
 * @param {string} id
 * @param {Child[]} children
 */
export function show(id, ...children) {
  byId(id, HTMLElement).replaceChildren(...children);
}

/**
 * A bar over part of a track, whose ends are 0 and 1.
 * @param {string} tone
 * @param {number} from
 * @param {number} to
 */
export function bar(tone, from, to) {
  const fill = el("span", "fill");
  fill.style.left = `${100 * from}%`;
  fill.style.width = `${100 * (Math.min(to, 1) - from)}%`;
  return el("span", `track ${tone}`, fill);
}

/** @param {number} value */
export function count(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** @param {number} micros */
export function time(micros) {
  return micros < 1e6 ? `${(micros / 1e3).toFixed(2)} ms` : `${(micros / 1e6).toFixed(1)} s`;
}

/**
 * @param {string[]} titles
 * @param {Child[][]} lines
 */
export function grid(titles, lines) {
  const head = el("thead", "", el("tr", "", ...titles.map((title) => el("th", "", title))));
  const body = el("tbody", "", ...lines.map((cells) => el("tr", "", ...cells.map((cell) => el("td", "", cell)))));
  return el("div", "grid", el("table", "", head, body));
}
