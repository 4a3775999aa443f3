import assert from "node:assert/strict";
import { test } from "node:test";
import { call, type Sender } from "../src/call.js";
import { Nodes } from "../src/nodes.js";
import { Pace } from "../src/pace.js";

/** How many of 1,000 calls, one a millisecond and with no time for a retry, reach a node that refuses them all. */
async function sentOf(reader: boolean, reason: string, isUpdate: boolean): Promise<number> {
  let nowMs = 0;
  let sent = 0;
  const nodes = new Nodes(["a"], 0, () => nowMs);
  nodes.learn([{ url: "a", reader }]);
  const sender: Sender = {
    nodes,
    pace: new Pace(),
    requestBytes: 0,
    heard() {},
    async send() {
      sent++;
      return {
        kind: "refused",
        code: "overloaded",
        reason,
        message: "",
        token: undefined,
        status: 429,
        proxied: false,
      };
    },
  };
  for (; nowMs < 1_000; nowMs++) {
    const { attempt } = await call(sender, isUpdate, 10);
    assert.equal(attempt.kind === "refused" && attempt.code, "overloaded");
  }
  return sent;
}

test("most reads are held back from a reader whose lanes are full", async () => {
  const sent = await sentOf(true, "read_queue", false);
  assert.ok(sent >= 40 && sent < 100, `${sent} were sent`);
});

test("nothing is held back for another reason, from a voter, or if it is an update", async () => {
  assert.equal(await sentOf(true, "long_calls", false), 1_000);
  assert.equal(await sentOf(false, "read_queue", false), 1_000);
  assert.equal(await sentOf(true, "read_queue", true), 1_000);
});

test("a refusal reaches its caller once no retry is left", async () => {
  for (const isUpdate of [false, true]) {
    let sent = 0;
    let left = 2;
    const pace = Object.assign(new Pace(), { spend: () => left-- > 0 });
    const sender: Sender = {
      nodes: new Nodes(["a"], 0, () => 0),
      pace,
      requestBytes: 0,
      heard() {},
      async send() {
        sent++;
        return { kind: "refused", code: "overloaded", message: "", token: undefined, status: 429, proxied: false };
      },
    };
    const { attempt } = await call(sender, isUpdate, 5_000);
    assert.equal(attempt.kind === "refused" && attempt.code, "overloaded");
    assert.deepEqual({ sent, left }, { sent: 3, left: -1 });
  }
});
