import { pause } from "./clock.js";

/** @typedef {Node | string} Child */

const FLASH_MS = 1200;
const DOUBLE_CLICK_MS = 500;

/** @type {WeakMap<Node, () => Promise<void>>} */
const actions = new WeakMap();

/** How many actions and links keep the buttons from taking clicks. */
let rests = 0;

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
 * Buttons rest after it too, since the next page may have one just where it was.
 * @type {(href: string, className: string, ...children: Child[]) => HTMLElement}
 */
export function link(href, className, ...children) {
  const element = Object.assign(el("a", className, ...children), { href });
  element.addEventListener("click", () => restAfter(async () => {}));
  return element;
}

/**
 * No button takes a click while an action runs, or just after it. The second half of a double click would be a new call,
 * perhaps on another button that has moved under the pointer.
 * @param {string} label
 * @param {string} className
 * @param {() => Promise<void>} action
 */
export function button(label, className, action) {
  const element = el("button", className, label);
  actions.set(element, action);
  element.ariaDisabled = String(rests > 0);
  element.addEventListener("click", () => rests === 0 && restAfter(async () => actions.get(element)?.()));
  return element;
}

/** @param {() => Promise<void>} action */
async function restAfter(action) {
  countRests(1);
  try {
    await action();
  } finally {
    await pause(DOUBLE_CLICK_MS);
    countRests(-1);
  }
}

/** @param {number} more */
function countRests(more) {
  rests += more;
  for (const element of document.querySelectorAll("button")) element.ariaDisabled = String(rests > 0);
}

/**
 * @param {string} id
 * @param {Child[]} children
 */
export function show(id, ...children) {
  document.getElementById(id)?.replaceChildren(...children);
}

/**
 * As `show`, but it keeps the elements that are there, so that no click or focus is lost. Text that changes lights up.
 * @type {typeof show}
 */
export function patch(id, ...children) {
  const shown = document.getElementById(id);
  if (shown) patchChildren(shown, el("div", "", ...children));
}

/** @type {(shown: Element, wanted: Element) => void} */
function patchChildren(shown, wanted) {
  const children = [...wanted.childNodes];
  for (const extra of [...shown.childNodes].slice(children.length)) extra.remove();
  for (const [place, child] of children.entries()) {
    const old = shown.childNodes[place];
    if (!old) {
      shown.append(child);
    } else if (old instanceof Element && child instanceof Element && old.cloneNode().isEqualNode(child.cloneNode())) {
      const action = actions.get(child);
      if (action) actions.set(old, action);
      patchChildren(old, child);
    } else if (!old.isEqualNode(child)) {
      old.replaceWith(child);
      if (child instanceof Text) shown.animate({ backgroundColor: ["gold", "transparent"] }, FLASH_MS);
    }
  }
}
