// JSON in which every Java number keeps its digits. One that a number would round is a bigint or a Decimal.

import { Decimal } from "./decimal.js";
import { ordered } from "./ordered.js";
import { base64, randomId } from "./platform.js";
import { requireSendable, unsendable } from "./sendable.js";

/** Starts the strings that stand in for those, and for keys that would be moved. It never leaves this process, so no data can pass for one. */
const MARK = randomId();
const MARKED = new RegExp(`"${MARK}([^"]+)"`, "g");
const QUOTE = 0x22;
const PLUS = 0x2b;
const MINUS = 0x2d;
const POINT = 0x2e;
const ZERO = 0x30;
const NINE = 0x39;
const CAPITAL_E = 0x45;
const BACKSLASH = 0x5c;
const SMALL_E = 0x65;
const SAFE_DIGITS = 15;
/** Not every such key is an array index, but marking one too many does no harm. */
const INDEX_KEY = /^"\d{1,10}"$/;
const NAMEABLE = ["string", "number", "bigint"];
const INTEGER = /^-?\d+$/;
/** A large decimal has no exponent, or one with a sign. */
const OF_A_DOUBLE = /E\d/;
/** Up to 15 digits, or one of the eight tiny doubles that Java prints with a digit more than JavaScript does. A tiny decimal has a small e. */
const ALWAYS_FITS = /^-?([\d.]{1,15}|[49]\.9E-324|[4-9]\.9E-323)$/;

export function stringify(value: unknown): string {
  return JSON.stringify(value ?? null, replacer).replace(MARKED, "$1");
}

/** `value` has been through its `toJSON`, which makes an object of a Buffer. */
function replacer(this: Record<string, unknown>, key: string, value: unknown): unknown {
  const given = this[key];
  if ((value ?? null) === null && (given ?? null) !== null) {
    throw unsendable(key, "it has no value in JSON, as an invalid Date has none");
  }
  const sent = withoutLoss(given instanceof Uint8Array || typeof given === "bigint" ? given : value);
  requireSendable(sent, key);
  return sent;
}

/** Left to itself, JSON.stringify writes null for NaN and the infinities, and {} for any Set or Map. */
function withoutLoss(value: unknown): unknown {
  if (typeof value === "bigint" || value instanceof Decimal) {
    return `${MARK}${value}`;
  }
  if (isPadded(value)) {
    return `${MARK}${textOf(value)}`;
  }
  if (Object.is(value, -0)) {
    // Valid for a whole number too, which -0.0 is not.
    return `${MARK}-0`;
  }
  if (value instanceof Uint8Array) {
    return base64(value);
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

/** Whether it is a whole number that JavaScript prints with zeros in the place of its last digits. */
function isPadded(value: unknown): boolean {
  return typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) < 1e21;
}

function textOf(value: unknown): string {
  return String(isPadded(value) ? BigInt(value as number) : value);
}

function mapOf(entries: readonly (readonly [unknown, unknown])[]): unknown {
  if (entries.some(([key]) => typeof key === "object" || typeof key === "boolean")) {
    return entries.map(([key, value]) => ({ key, value }));
  }
  if (entries.some(([key]) => !NAMEABLE.includes(typeof key))) {
    throw new TypeError("a key of a Map is undefined, a function or a symbol");
  }
  const named = ordered(entries.map(([key, value]) => [textOf(key), value]));
  if (Object.keys(named).length < entries.length) {
    throw new RangeError("two keys of a Map have the same text");
  }
  return named;
}

export function parse(text: string): unknown {
  const marked = withMarks(text);
  return marked.length === text.length ? JSON.parse(text) : unmarked(JSON.parse(marked));
}

/** It looks closer only at long numbers and at keys that begin with a digit, so it costs less than `JSON.parse` does. */
function withMarks(text: string): string {
  let marked = "";
  let copied = 0;
  for (let start = 0, end = 0; start < text.length; start = end) {
    const first = text.charCodeAt(start);
    let stoodFor: string | undefined;
    end = start + 1;
    if (first === QUOTE) {
      for (; end < text.length && text.charCodeAt(end) !== QUOTE; end++) {
        end += text.charCodeAt(end) === BACKSLASH ? 1 : 0;
      }
      end++;
      if (isDigit(text.charCodeAt(start + 1)) && text[end] === ":" && INDEX_KEY.test(text.slice(start, end))) {
        stoodFor = text.slice(start + 1, end - 1);
      }
    } else if (isDigit(first) || first === MINUS) {
      let isPlain = true;
      for (; isInNumber(text.charCodeAt(end)); end++) {
        isPlain &&= text.charCodeAt(end) <= NINE;
      }
      if ((!isPlain || end - start > SAFE_DIGITS) && wouldRound(text.slice(start, end))) {
        stoodFor = text.slice(start, end);
      }
    }
    if (stoodFor !== undefined) {
      marked += `${text.slice(copied, start)}"${MARK}${stoodFor}"`;
      copied = end;
    }
  }
  return marked + text.slice(copied);
}

function isDigit(code: number): boolean {
  return code >= ZERO && code <= NINE;
}

function isInNumber(code: number): boolean {
  return isDigit(code) || code === POINT || code === SMALL_E || code === CAPITAL_E || code === MINUS || code === PLUS;
}

/** A reviver would make `JSON.parse` several times slower. */
function unmarked(value: unknown): unknown {
  if (typeof value === "string") {
    return value.startsWith(MARK) ? exact(value.slice(MARK.length)) : value;
  }
  if (typeof value !== "object" || value === null) {
    return value;
  }
  if (Array.isArray(value)) {
    return value.map(unmarked);
  }
  const members = value as Record<string, unknown>;
  const keys = Object.keys(members);
  for (const key of keys) {
    members[key] = unmarked(members[key]);
  }
  return keys.some((key) => key.startsWith(MARK))
    ? ordered(keys.map((key) => [key.replace(MARK, ""), members[key]]))
    : members;
}

/** A fraction is kept if its number prints as the same value, as that of every Java float and double does. */
function wouldRound(token: string): boolean {
  if (ALWAYS_FITS.test(token)) {
    return false;
  }
  const number = Number(token);
  if (INTEGER.test(token)) {
    return !Number.isSafeInteger(number);
  }
  return significantDigits(token) !== significantDigits(OF_A_DOUBLE.test(token) ? String(number) : textOf(number));
}

function significantDigits(number: string): string {
  return number.replace(/[eE].*|[-.]/g, "").replace(/^0+|0+$/g, "");
}

function exact(token: string): bigint | Decimal {
  const printed = String(Number(token));
  const digits = isPadded(Number(token)) && significantDigits(printed) === significantDigits(token) ? printed : token;
  return INTEGER.test(digits) ? BigInt(digits) : new Decimal(token);
}
