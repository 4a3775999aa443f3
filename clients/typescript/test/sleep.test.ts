import assert from "node:assert/strict";
import { test } from "node:test";
import { StillframeClient as InBrowser } from "../src/browser.js";
import { StillframeClient } from "../src/index.js";
import { dozing, hangUp, mockNode, refuse, type Step } from "./mock.js";

const LONGER_THAN_A_KEY_MS = 400_000;

function after(action: () => void, step: Step): Step {
  return (response) => {
    action();
    return step(response);
  };
}

test("an update is not sent again after a sleep that outlasts its deadline", async (t) => {
  const doze = dozing(t);
  const node = await mockNode(t, [after(() => doze(LONGER_THAN_A_KEY_MS), hangUp), refuse("bad_request")]);
  const client = new StillframeClient({ nodes: [node.url] });

  await assert.rejects(client.update("s", "m", 1), { code: "outcome_unknown" });
  assert.equal(node.seen.length, 1);
});

test("nor is a group then believed that it has not run", async (t) => {
  const doze = dozing(t);
  const notRun: Step = (response) => void response.end('{"ran":false}');
  const node = await mockNode(t, [refuse("bad_token"), after(() => doze(LONGER_THAN_A_KEY_MS), notRun)]);
  const client = new InBrowser({ nodes: [node.url] });

  await assert.rejects(client.update("s", "m", 1), { code: "outcome_unknown" });
  assert.equal(node.seen.length, 2);
});
