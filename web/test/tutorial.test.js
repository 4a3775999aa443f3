import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { skip, visit } from "./browser.js";

const SITE = "http://localhost:5173";
const NODES = [7000, 7001, 7002].map((port) => `http://127.0.0.1:${port}`);

/** @param {string} path */
const beside = (path) => fileURLToPath(new URL(path, import.meta.url));

/**
 * Builds the tutorial's page with the real client, as Vite would.
 * @param {string} folder
 */
function build(folder) {
  const manual = readFileSync(beside("../../docs/start/tutorial.md"), "utf8");
  const source = /```ts\n(\/\/ page\.ts.*?)```/s.exec(manual)?.[1] ?? assert.fail("the tutorial has no page.ts");
  cpSync(beside("../../clients/typescript/src"), folder, { recursive: true });
  writeFileSync(
    join(folder, "page.ts"),
    source.replace("@stillframe/client", "./browser.js").replace("import.meta.env.VITE_TOKEN", '"a.b.c"'),
  );
  writeFileSync(join(folder, "index.html"), '<h1>Loading</h1><script type="module" src="page.js"></script>');
  execFileSync(beside("../node_modules/.bin/tsc"), ["--noCheck", "--module", "esnext", "page.ts"], { cwd: folder });
}

/** @type {(status: number, code: string) => {status: number, body: string}} */
const refusal = (status, code) => ({ status, body: JSON.stringify({ error: { code, message: `it is ${code}` } }) });
const expiry = refusal(401, "unauthorized");

/** @type {(stock: number, token: string) => {status: number, body: string}} */
const stockUntilExpiry = (stock, token) => {
  const answers = [{ result: { product: { stock }, sold: 5 } }];
  const event = JSON.stringify({ answers, frame: "1", token, sent_ms: 0, fresh_ms: 60_000 });
  return { status: 200, body: `event: answers\ndata: ${event}\n\nevent: error\ndata: ${expiry.body}\n\n` };
};

test("the tutorial's page outlasts an outage and a lost history, and reports an expiry", { skip }, async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "stillframe-page-"));
  context.after(() => rmSync(folder, { recursive: true }));
  build(folder);
  let reply = refusal(503, "unavailable");
  let historyIsLost = false;
  const headers = {
    "Access-Control-Allow-Origin": SITE,
    "Access-Control-Expose-Headers": "*",
    "Stillframe-Verdict": "1",
  };
  await visit(
    "about:blank",
    async (page) => {
      await page.route("**", (route) => {
        const { origin, pathname } = new URL(route.request().url());
        if (historyIsLost && route.request().headers()["stillframe-token"] === "t") {
          return route.fulfill({ ...refusal(400, "bad_token"), headers });
        }
        return route.fulfill(origin === SITE ? { path: join(folder, pathname) } : { ...reply, headers });
      });
      await page.clock.install();
      const refused = page.waitForResponse("**/v1/watch");
      await page.goto(`${SITE}/index.html`);
      await refused;
      await page.clock.fastForward(11_000);

      reply = stockUntilExpiry(8, "t");
      await page.getByText("8 pears left, 5 sold").waitFor();

      historyIsLost = true;
      reply = stockUntilExpiry(7, "u");
      await page.getByText("7 pears left, 5 sold").waitFor();

      reply = expiry;
      await page.getByText("it is unauthorized").waitFor();
      await page.goto("about:blank"); // Its nodes exist only in the route above.
    },
    NODES,
  );
});
