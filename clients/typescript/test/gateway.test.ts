import assert from "node:assert/strict";
import { test } from "node:test";
import { StillframeClient } from "../src/index.js";
import { mockNode, refuse, type Step, verdict } from "./mock.js";

const DENIED = refuse("unauthorized");
const REJECTED = verdict({ error: { code: "rejected", message: "taken" }, frame: "12", token: "t12" });

const CASES: [string, Record<string, string>, Step, string][] = [
  ["through a proxy that lists no tries", {}, DENIED, "unauthorized"],
  ["of a proxy's second try", { "Stillframe-Tries": "502, 401" }, DENIED, "outcome_unknown"],
  ["of a proxy's only try", { "Stillframe-Tries": "401" }, DENIED, "unauthorized"],
  ["by the service, on a second try", { "Stillframe-Tries": "502, 422" }, REJECTED, "rejected"],
];

for (const [name, headers, refusal, code] of CASES) {
  test(`an update's refusal ${name} is ${code}`, async (t) => {
    const node = await mockNode(t, [(response) => refusal(response.setHeaders(new Headers(headers)))]);
    await assert.rejects(new StillframeClient({ nodes: [node.url] }).update("kv", "add"), { code });
  });
}
