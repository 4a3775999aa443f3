// JSON in which every Java number keeps its digits. One that a number would round is a bigint or a Decimal.
import { randomUUID } from "node:crypto";
import { Decimal } from "./decimal.js";
import { ordered } from "./ordered.js";

/** Starts the strings that stand in for those, and for keys that would be moved. It never leaves this process, so no data can pass for one. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]+)"`, "g");
/** A string ends at a quote after whole pairs of backslashes. A group for each escape would overflow V8's stack. */
const STRING_OR_NUMBER = /".*?(?<!\\)(?:\\\\)*"|-?\d[\d.eE+-]*/gs;
/** Not every such key is an array index, but marking one too many does no harm. */
const INDEX_KEY = /^"\d{1,10}"$/;
const INTEGER = /^-?\d+$/;
/** Up to 15 digits, or one of the least doubles, which Java prints with a digit more than JavaScript does. */
const ALWAYS_FITS = /^-?([\d.]{1,15}|\d\.\dE-32[2-4])$/;

export function stringify(value: unknown): string {
  return JSON.stringify(value ?? null, replacer).replace(MARKED, "$1");
}

/** `value` has been through its `toJSON`, which makes an object of a Buffer. */
function replacer(this: Record<string, unknown>, key: string, value: unknown): unknown {
  const given = this[key];
  return withoutLoss(given instanceof Uint8Array ? given : value);
}

/** Left to itself, JSON.stringify writes null for NaN and the infinities, and {} for any Set or Map. */
function withoutLoss(value: unknown): unknown {
  if (typeof value === "bigint" || value instanceof Decimal) {
    return `${MARK}${value}`;
  }
  if (Object.is(value, -0)) {
    // Valid for a whole number too, which -0.0 is not.
    return `${MARK}-0`;
  }
  if (value instanceof Uint8Array) {
    return Buffer.from(value).toString("base64");
  }
  if (typeof value === "number" && !Number.isFinite(value)) {
    return String(value);
  }
  if (value instanceof Set) {
    return [...value];
  }
  if (value instanceof Map) {
    return mapOf([...value].map(([key, each]) => [key instanceof Date ? key.toISOString() : key, each ?? null]));
  }
  return value;
}

function mapOf(entries: readonly (readonly [unknown, unknown])[]): unknown {
  if (entries.some(([key]) => typeof key === "object" || typeof key === "boolean")) {
    return entries.map(([key, value]) => ({ key, value }));
  }
  const named = ordered(entries.map(([key, value]) => [String(key), value]));
  if (Object.keys(named).length < entries.length) {
    throw new RangeError("two keys of a Map have the same text");
  }
  return named;
}

export function parse(text: string): unknown {
  const marked = text.replace(STRING_OR_NUMBER, (token, at: number) => {
    if (text[at + token.length] === ":" && INDEX_KEY.test(token)) {
      return `"${MARK}${token.slice(1)}`;
    }
    return wouldRound(token) ? `"${MARK}${token}"` : token;
  });
  if (marked.length === text.length) {
    return JSON.parse(text);
  }
  return JSON.parse(marked, (_, each) => unmarked(each));
}

function unmarked(value: unknown): unknown {
  if (typeof value === "string") {
    return value.startsWith(MARK) ? exact(value.slice(MARK.length)) : value;
  }
  if (typeof value !== "object" || value === null || Array.isArray(value)) {
    return value;
  }
  const entries = Object.entries(value);
  return entries.some(([key]) => key.startsWith(MARK))
    ? ordered(entries.map(([key, each]) => [key.replace(MARK, ""), each]))
    : value;
}

/** A fraction is kept if its number prints as the same value, as that of every Java float and double does. */
function wouldRound(token: string): boolean {
  if (token.startsWith('"') || ALWAYS_FITS.test(token)) {
    return false;
  }
  const number = Number(token);
  if (INTEGER.test(token)) {
    return !Number.isSafeInteger(number);
  }
  return significantDigits(token) !== significantDigits(String(number));
}

function significantDigits(number: string): string {
  return number.replace(/[eE].*|[-.]/g, "").replace(/^0+|0+$/g, "");
}

function exact(token: string): bigint | Decimal {
  return INTEGER.test(token) ? BigInt(token) : new Decimal(token);
}
