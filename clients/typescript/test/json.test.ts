import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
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

test("a tiny decimal keeps its digits, and is told from a double by its small e", () => {
  for (const text of ["1.1E-323", "-2.4E-324", "5.9E-324", "9.8E-323", "4.9e-324", "-9.9e-323"]) {
    assert.deepEqual(parse(text), new Decimal(text));
  }
  const doubles = "[4.9E-324,9.9E-324,4.9E-323,5.9E-323,6.9E-323,7.9E-323,8.9E-323,-9.9E-323,1.5E-323,2.0E-323]";
  assert.deepEqual(parse(doubles), JSON.parse(doubles));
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

test("a Map keeps its order, also if its keys look like numbers", () => {
  const ranked = [30, 10, 20];
  assert.equal(stringify(new Map(ranked.map((id, rank) => [id, rank]))), '{"30":0,"10":1,"20":2}');
  assert.equal(stringify([new Map(ranked.map((id) => [`${id}`, `${id}`]))]), '[{"30":"30","10":"10","20":"20"}]');
});

test("so does a map in a result, also when it is changed and sent back", () => {
  const text = '{"top":{"30":1,"ann":{"2":9007199254740993,"1":"7"},"10":3}}';
  const { top } = parse(text) as { top: Record<string, unknown> };
  assert.deepEqual(Object.keys(top), ["30", "ann", "10"]);
  assert.equal(top[10], 3);
  assert.equal(stringify({ top }), text);

  delete top[30];
  top[5] = 4;
  top.ann = 2;
  assert.equal(JSON.stringify(top), '{"ann":2,"10":3,"5":4}');
});

test("a result whose order an object keeps is a plain one", () => {
  const value = { 1: ["2", ":"], 2: { __proto__: null, a: '"3":' }, b: 0 };
  assert.equal(JSON.stringify(structuredClone(parse(JSON.stringify(value)))), JSON.stringify(value));
});

test("a Buffer is bytes, and a Date is a key", () => {
  assert.equal(stringify({ content: Buffer.from("hello") }), '{"content":"aGVsbG8="}');
  assert.equal(stringify(Buffer.from("hello")), '"aGVsbG8="');
  assert.equal(stringify(new Map([[new Date(0), Buffer.of(255)]])), '{"1970-01-01T00:00:00.000Z":"/w=="}');
});

test("a Map is refused if two of its keys would be one, and sends a missing value as null", () => {
  assert.throws(() => stringify(new Map<unknown, number>().set(1, 1).set("1", 2)), RangeError);
  assert.equal(stringify(new Map([["a", undefined]])), '{"a":null}');
});

test("a large decimal that arrives as a number goes back as the same decimal", () => {
  assert.equal(stringify(parse("123456789000000000000.00")), "123456789000000000000");
});

test("a large whole number is sent with its exact digits, also as a key", () => {
  assert.equal(stringify([-(2 ** 60), new Map([[2 ** 60, 1]])]), '[-1152921504606846976,{"1152921504606846976":1}]');
  assert.equal(stringify(parse("1.23456789E+20")), "123456789000000000000");
  assert.equal(parse("1.23456789E20"), 1.23456789e20);
});

class Hidden {
  readonly #seat = "aisle";
  seat(): string {
    return this.#seat;
  }
}

class HalfHidden {
  readonly holder = "ann";
  readonly #seat = "aisle";
  get seat(): string {
    return this.#seat;
  }
}

class Price {
  readonly currency = "EUR";
  readonly #cents: number;
  constructor(cents: number) {
    this.#cents = cents;
  }
  isFree(): boolean {
    return this.#cents === 0;
  }
}

test("what JSON would lose is refused, wherever it lies", () => {
  const lossy = [
    new Date("31/01/2099"),
    { toJSON: () => undefined },
    () => 1,
    Symbol("a"),
    new Array(2),
    [1, undefined],
    new Set([undefined]),
    new Map([[undefined, 1]]),
    new Map([[Symbol("a"), 1]]),
    new Map([[new Date(Number.NaN), 1]]),
    runInNewContext("new Map([[1, 2]])"),
    Promise.resolve(1),
    new FormData(),
    new URLSearchParams("a=1"),
    new ArrayBuffer(1),
    new Int32Array(1),
    new Error("a"),
    /a/,
    Object(Number.NaN),
    new Map([[1, 2]]).keys(),
    Object.create({ seat: "aisle" }),
    new Hidden(),
    new HalfHidden(),
    new Price(5),
    new (class extends Price {})(5),
  ];
  for (const [place, value] of lossy.entries()) {
    for (const argument of [value, { value }, [value], new Set([value]), new Map([["a", value]])]) {
      assert.throws(() => stringify(argument), `case ${place}`);
    }
  }
});

test("an object whose state is all to be seen is sent", () => {
  class Pass {
    readonly seat = "aisle";
    readonly until: Date | undefined = undefined;
    describe(): string {
      return this.#labelled("#1");
    }
    #labelled(label: string): string {
      return this.seat + label;
    }
  }
  const told = Object.assign(new Hidden(), { toJSON: () => ({ seat: "aisle" }) });
  for (const pass of [new Pass(), told, runInNewContext("({ seat: 'aisle' })"), { __proto__: null, seat: "aisle" }]) {
    assert.equal(stringify(pass), '{"seat":"aisle"}');
  }
  assert.equal(stringify([new (class {})(), new URL("https://a.example/")]), '[{},"https://a.example/"]');
});
