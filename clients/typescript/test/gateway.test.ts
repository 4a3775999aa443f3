import assert from "node:assert/strict";
import { test } from "node:test";
import { StillframeClient } from "../src/index.js";
import { mockNode, refuse, type Step, verdict } from "./mock.js";

const DATE = { Date: "Wed, 06 Jan 2027 16:00:00 GMT" };
const KEPT = { Connection: "keep-alive" };
const DENIED = refuse("unauthorized");
const REJECTED = verdict({ error: { code: "rejected", message: "taken" }, frame: "12", token: "t12" });

const CASES: [string, Record<string, string>, Step, string][] = [
  ["straight from a node", KEPT, DENIED, "unauthorized"],
  ["through a proxy that adds the date", { ...KEPT, ...DATE }, DENIED, "outcome_unknown"],
  ["through a proxy that drops Connection", {}, DENIED, "outcome_unknown"],
  ["of a proxy's second try", { ...DATE, "Stillframe-Tries": "502, 401" }, DENIED, "outcome_unknown"],
  ["of a proxy's only try", { ...DATE, "Stillframe-Tries": "401" }, DENIED, "unauthorized"],
  ["by the service, through a proxy", DATE, REJECTED, "rejected"],
];

for (const [name, headers, refusal, code] of CASES) {
  test(`an update's refusal ${name} is ${code}`, async (t) => {
    const node = await mockNode(t, [
      (response) => {
        response.sendDate = false;
        response.removeHeader("Connection");
        refusal(response.setHeaders(new Headers({ "Stillframe-Hop": "true", ...headers })));
      },
    ]);
    await assert.rejects(new StillframeClient({ nodes: [node.url] }).update("kv", "add"), { code });
  });
}
