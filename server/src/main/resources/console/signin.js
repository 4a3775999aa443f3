import { Refusal, useKey } from "./api.js";
import { byId, show } from "./dom.js";

const page = byId("console", HTMLElement);
const signIn = byId("sign-in", HTMLFormElement);
const key = byId("key", HTMLInputElement);

/** @type {Promise<void> | undefined} */
let asking;

export const isAsking = () => asking !== undefined;

/** Resolves once the user has given a key. */
export function askForKey() {
  page.hidden = true;
  signIn.hidden = false;
  show("connection");
  key.focus();
  asking ??= new Promise((resolve) => {
    signIn.onsubmit = (event) => {
      event.preventDefault();
      useKey(key.value.trim());
      signIn.reset();
      signIn.hidden = true;
      asking = undefined;
      resolve();
    };
  });
  return asking;
}

/**
 * Makes a request, and asks for the admin key until it is taken.
 * @template T
 * @param {() => Promise<T>} request
 * @returns {Promise<T>}
 */
export async function asAdmin(request) {
  try {
    return await request();
  } catch (error) {
    if (!(error instanceof Refusal && error.code === "unauthorized")) throw error;
    show("key-problem", error.message);
    await askForKey();
    return asAdmin(request);
  }
}
