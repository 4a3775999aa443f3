import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { MARKUP, showsMarkupAsText, skip, visit } from "./browser.js";
import { freePorts, run, start } from "./cluster.js";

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
