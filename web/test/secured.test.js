/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { MARKUP, showsMarkupAsText, skip, visit } from "./browser.js";
import { feed, freePorts, run, start } from "./cluster.js";

test("with TLS the console needs the admin key, stores it nowhere, and shows markup as text", { skip }, async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "stillframe-console-"));
  const dev = await start(
    "dev",
    "--groups",
    "1",
    "--replicas",
    "1",
    "--tls",
    "--dir",
    dir,
    "--port",
    await freePorts(2),
  );
  t.after(() => dev.stop().then(() => rmSync(dir, { recursive: true })));
  run("deploy", "probe", "--cluster", dir);
  run("call", "update", "cell-3", "put", JSON.stringify({ key: "a", value: MARKUP }), "--cluster", dir);

  const more = Array.from({ length: 60 }, (_, i) => ({
    shard: "cell-4",
    key: `k${100 + i}`,
    value: "x".repeat(5 * i),
  }));
  writeFileSync(
    join(dir, "more.json"),
    JSON.stringify([...more, { shard: "cell-5", key: MARKUP, value: MARKUP.repeat(9) }]),
  );
  run("put", "cell.values", "--file", join(dir, "more.json"), "--cluster", dir);
  const tooMany = { keys: [MARKUP], calls: Array(10_001).fill({ service: "cell-1" }) };
  assert.throws(
    () => feed(JSON.stringify(tooMany), "call", "read", "cell-3", "walk", "-", "--cluster", dir),
    /over_budget/,
  );

  await visit(dev.printed(/ at (\S+)/), async (page) => {
    /** @param {string} file */
    async function signIn(file) {
      await page.getByLabel("Admin key").fill(readFileSync(join(dir, file), "utf8").trim());
      await page.keyboard.press("Enter");
    }
    /** @param {object} argument */
    async function trace(argument) {
      await page.getByLabel("Argument").fill(JSON.stringify(argument));
      await page.keyboard.press("Enter");
    }

    await signIn("client.key");
    await page.getByRole("alert").getByText("this needs the admin key").waitFor();
    await signIn("admin.key");
    await page.getByText("1 of 1").waitFor();
    assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length + document.cookie.length), 0);

    await page.getByLabel("Read", { exact: true }).selectOption("cell.walk");
    await page.getByLabel("Shard").fill("3");
    await trace({ keys: ["a"] });
    await page.getByText("Result").click();
    await showsMarkupAsText(page, "#trace pre");
    await trace({ calls: [{ service: MARKUP }] });
    await showsMarkupAsText(page, "#trace .bad");

    await browsesTables(page);
    await showsSlowCalls(page);

    const numbers = "[9007199254740993,19.90,1E+400]";
    const call = { service: "cell-3", method: "walk", group: "g0", height: 1, start_us: 0, end_us: 1, calls: [] };
    const body = `{"result":${numbers},"heights":{},"sub_reads":1,"trace":${JSON.stringify(call)}}`;
    await page.route("**/v1/read/**", (route) => route.fulfill({ body }));
    await trace({});
    // The last refusal stays on the page until this answer has come.
    const shown = await page.locator("#trace pre:not(.bad)").textContent();
    assert.equal(shown?.replace(/\s/g, ""), numbers);
  });
});

/** @param {Page} page */
async function browsesTables(page) {
  await page.getByRole("button", { name: "Tables" }).click();
  await page.getByLabel("Table", { exact: true }).selectOption("cell.values");
  await page.getByRole("button", { name: "Show rows" }).click();
  await page.getByText("50 rows at frame").waitFor();
  await showsMarkupAsText(page, "#rows td strong");
  await showsMarkupAsText(page, "#rows summary");
  await page.getByLabel("Table", { exact: true }).dispatchEvent("change");
  assert.equal(await page.locator("#rows > *").count(), 0, "rows must not stand under another table's name");
  await page.getByRole("button", { name: "Show rows" }).click();
  await page.getByRole("button", { name: "Next page" }).click();
  await page.getByText("12 rows at frame").waitFor();
  assert.equal(await page.locator("#rows strong").first().textContent(), '"k148"');
  assert.equal(await page.getByRole("button", { name: "Next page" }).count(), 0);

  for (const [key, shown] of [
    ['"a"', "1 row at frame"],
    ["a", "A key is JSON"],
    ["7", "prefix: expected a string"],
  ]) {
    await page.getByLabel("Key or prefix").fill(String(key));
    await page.keyboard.press("Enter");
    await page.getByText(String(shown)).waitFor();
  }

  const body = '{"result":{"rows":[{"key":9007199254740993,"value":19.90}],"next":null},"frame":"1"}';
  await page.route("**/v1/read/**", (route) => route.fulfill({ body }), { times: 1 });
  await page.getByLabel("Key or prefix").fill("9007199254740993");
  const [asked] = await Promise.all([page.waitForRequest("**/v1/read/**"), page.keyboard.press("Enter")]);
  assert.match(String(asked.postData()), /"prefix":9007199254740993/);
  await page.locator("#rows tr").filter({ hasText: "900719925474099319.90" }).waitFor();
}

/** @param {Page} page */
async function showsSlowCalls(page) {
  await page.getByRole("button", { name: "Calls" }).click();
  await page.locator("#methods tr").filter({ hasText: "cell.walk" }).getByText("1 over_budget").waitFor();
  await page.locator("#slow summary").filter({ hasText: "over_budget" }).click();
  await showsMarkupAsText(page, "#slow details[open] pre");
  await page.locator("#slow details[open] tr").filter({ hasText: "cell.walk10,000" }).waitFor();
  await page.getByRole("button", { name: "Count from now" }).click();
  await page.getByText("No calls yet").waitFor();
  await page.getByRole("button", { name: "Overview" }).click();
}
