// JSON in which every Java number keeps its digits. One that a number would round is a bigint or a Decimal.
import { randomUUID } from "node:crypto";
import { Decimal } from "./decimal.js";

/** Starts the strings that stand in for those. It never leaves this process, so no data can pass for one. */
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]+)"`, "g");
/** A string ends at a quote after whole pairs of backslashes. A group for each escape would overflow V8's stack. */
const STRING_OR_NUMBER = /".*?(?<!\\)(?:\\\\)*"|-?\d[\d.eE+-]*/gs;
const INTEGER = /^-?\d+$/;
/** Up to 15 digits, or one of the least doubles, which Java prints with a digit more than JavaScript does. */
const ALWAYS_FITS = /^-?([\d.]{1,15}|\d\.\dE-32[2-4])$/;

export function stringify(value: unknown): string {
  return JSON.stringify(value ?? null, (_, each) => withoutLoss(each)).replace(MARKED, "$1");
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
    const named = [...value.keys()].every((key) => typeof key !== "object" && typeof key !== "boolean");
    return named ? Object.fromEntries(value) : [...value].map(([key, each]) => ({ key, value: each }));
  }
  return value;
}

export function parse(text: string): unknown {
  const marked = text.replace(STRING_OR_NUMBER, (token) => (wouldRound(token) ? `"${MARK}${token}"` : token));
  if (marked.length === text.length) {
    return JSON.parse(text);
  }
  return JSON.parse(marked, (_, each) =>
    typeof each === "string" && each.startsWith(MARK) ? exact(each.slice(MARK.length)) : each,
  );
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
