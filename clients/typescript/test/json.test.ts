import assert from "node:assert/strict";
import { test } from "node:test";
import { Decimal } from "../src/decimal.js";
import { parse, stringify } from "../src/json.js";

test("a long keeps its digits in both directions", () => {
  const text = '[9007199254740991,9007199254740993,{"id":-9223372036854775808}]';
  const value = [9007199254740991, 9007199254740993n, { id: -9223372036854775808n }];
  assert.deepEqual(parse(text), value);
  assert.equal(stringify(value), text);
});

test("a decimal that a number would round keeps its digits in both directions", () => {
  const digits = ["0.12345678901234567890", "-90071992547409.931", "12345678901234567890e-2", "1E+400", "1E-400"];
  const text = `[${digits.join(",")}]`;
  const value = digits.map((each) => new Decimal(each));
  assert.deepEqual(parse(text), value);
  assert.equal(stringify(value), text);
});

test("a decimal is no operand, and holds nothing but a number", () => {
  assert.throws(() => Number(new Decimal("0.1")), TypeError);
  assert.throws(() => new Decimal('1,"admin":true'), RangeError);
});

test("doubles, short decimals and digits in strings are left alone", () => {
  const doubles = "0.30000000000000004,1.7976931348623157E308,-4.9E-324,1.0E20,1.2345678901234568E-5,-0.0";
  const text = String.raw`["\"9007199254740993","\\",19.90,0E-20,1.50000000000000000000,${doubles}]`;
  assert.deepEqual(parse(text), JSON.parse(text));
});

test("a long string full of escapes is no trouble", () => {
  const value = '"'.repeat(1 << 21);
  assert.equal(parse(stringify(value)), value);
});

test("maps, sets and numbers that JSON lacks are sent in the cluster's forms", () => {
  assert.equal(stringify([Number.NaN, -Infinity, new Set([1n, 2n])]), '["NaN","-Infinity",[1,2]]');
  assert.equal(stringify(new Map([["a", new Map([[7, true]])]])), '{"a":{"7":true}}');
  assert.equal(stringify(new Map([[{ id: 1 }, "x"]])), '[{"key":{"id":1},"value":"x"}]');
});

test("reads a string with millions of escapes, and the number after it", () => {
  for (const escaped of ["\n", "\\", '"', '\\"1']) {
    const text = escaped.repeat(5_000_000);
    const [read, number] = parse(`[${JSON.stringify(text)},9007199254740993]`) as [string, bigint];

    assert.ok(read === text);
    assert.equal(number, 9007199254740993n);
  }
});
