import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { StillframeClient } from "../src/index.js";
import { mockNode, type Step } from "./mock.js";

/** Takes longer than any attempt is allowed. */
function slowly(field: string): Step {
  return async (response) => {
    for (let part = 0; part < 120 && !response.destroyed; part++) {
      response.write(" ");
      await sleep(50);
    }
    response.end(`{${field},"frame":"5","token":"t5"}`);
  };
}

test("an answer that keeps arriving is given up only at a call's deadline", async (t) => {
  const table = await mockNode(t, [slowly('"changes":[{"shard":"s","key":1,"value":2}]')]);
  const node = await mockNode(t, [slowly('"result":7')]);
  const client = new StillframeClient({ nodes: [node.url] });

  const [batch, answer] = await Promise.all([
    new StillframeClient({ nodes: [table.url] }).follow("s", "t", "t1").next(),
    client.update("s", "m", 1, { deadlineMs: 60_000 }),
    assert.rejects(client.read("s", "m", 1, { deadlineMs: 1_500 }), { code: "deadline" }),
  ]);

  assert.equal(batch.changes.length, 1);
  assert.equal(answer.result, 7);
});
