import { byId } from "./dom.js";

const buttons = [...byId("pages", HTMLElement).querySelectorAll("button")];

let current = "overview";

export const currentPage = () => current;

/** @param {string} name */
export function openPage(name) {
  current = name;
  for (const button of buttons) {
    button.ariaCurrent = button.value === name ? "page" : null;
    byId(button.value, HTMLElement).hidden = button.value !== name;
  }
}

for (const button of buttons) button.addEventListener("click", () => openPage(button.value));
openPage(current);
