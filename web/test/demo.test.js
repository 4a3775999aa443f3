import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import { MARKUP, showsMarkupAsText, skip, visit } from "./browser.js";
import { freePorts, start } from "./cluster.js";

describe("the demo", () => {
  /** @type {Awaited<ReturnType<typeof start>>} */
  let demo;
  let shop = "";
  let consoleUrl = "";

  before(async () => {
    demo = await start("demo", "--still", "--port", await freePorts(21));
    shop = demo.printed(/the shop +(\S+)/);
    consoleUrl = demo.printed(/the console +(\S+)/);
  });
  after(() => demo?.stop());

  test("has a valid OpenAPI document", async () => {
    const document = await (await fetch(new URL("/v1/openapi.json", consoleUrl))).json();
    const validator = new Validator();

    assert.deepEqual(await validator.validate(document), { valid: true });
    assert.equal(validator.version, "3.1");
    assert.doesNotThrow(() => validator.resolveRefs());
    assert.ok(document.paths["/v1/read/storefront/product"]);
    assert.equal(document.paths["/v1/update/tax/fill"], undefined, "needs the admin key");
    assert.equal(document.paths["/v1/read/auth/session"], undefined, "is not exposed");
  });

  test("a shopper searches, fills a cart and checks out", { skip }, () =>
    visit(shop, async (page) => {
      await page.getByRole("heading", { name: "Fine things" }).waitFor();
      await page.getByRole("searchbox").fill("12");
      await page.keyboard.press("Enter");
      await page.getByRole("heading", { name: "Tag 12" }).waitFor();
      const title = String(await page.locator(".card h3").first().textContent());
      await page.locator(".card").first().click();
      await page.getByRole("button", { name: "Add to cart" }).click();
      assert.match(String(await page.locator("footer").textContent()), /72 calls.*g0 #\d+.*g1 #\d+.*g2 #\d+/s);

      await page.getByRole("status").getByRole("link", { name: "cart" }).click();
      await page.locator(".line").last().getByText(title).waitFor();
      const total = String(await page.locator(".sheet > .between .price").textContent());
      await page.getByRole("button", { name: "Check out" }).click();
      await page.locator(".sheet").first().filter({ hasText: total }).getByText("confirmed").waitFor();

      await page.getByRole("link", { name: "Cart" }).click();
      await page.getByText("It is empty.").waitFor();
    }),
  );

  test("an open page shows new stock, and keeps its focus", { skip }, () =>
    visit(`${shop}#/product/42`, async (page) => {
      const stock = Number.parseInt(String(await page.locator(".stock").textContent()), 10);
      await page.getByRole("button", { name: "Add to cart" }).focus();
      await fetch(new URL("/v1/update/inventory/restock", shop), { method: "POST", body: '{"product":42,"units":7}' });

      await page.getByText(`${stock + 7} in stock`).waitFor();
      assert.equal(await page.locator(":focus").textContent(), "Add to cart");
    }),
  );

  test("the shop shows markup as text", { skip }, () =>
    visit(shop, async (page) => {
      await page.getByRole("searchbox").fill(MARKUP);
      await page.keyboard.press("Enter");
      await showsMarkupAsText(page, "main p");

      // No update changes the catalog's text, so this changes it on its way to the page.
      await page.route("**/v1/watch/**", async (route) => {
        const answer = await (await route.fetch({ url: route.request().url().replace("/watch/", "/read/") })).text();
        const json = JSON.parse(answer, (key, value) =>
          ["title", "description", "name"].includes(key) ? MARKUP : value,
        );
        await route.fulfill({ body: `event: answer\ndata: ${JSON.stringify(json)}\n\n` });
      });
      await page.goto(`${shop}#/product/42`);
      for (const selector of [".details h1", ".details .link", ".card h3"]) await showsMarkupAsText(page, selector);
    }),
  );

  test("a shop's page is traced in the console, which is another origin", { skip }, () =>
    visit(`${shop}#/product/42`, async (page) => {
      await page.getByRole("link", { name: "Trace it in the console" }).click();
      await page.getByRole("button", { name: "Trace" }).click();
      const adminKey = readFileSync(`${demo.printed(/STILLFRAME_CLUSTER=(\S+)/)}/admin.key`, "utf8");
      await page.getByLabel("Admin key").fill(adminKey.trim());
      await page.keyboard.press("Enter");
      await page.getByText("72 calls in").waitFor();

      assert.notEqual(new URL(page.url()).origin, new URL(shop).origin);
      assert.equal(await page.locator(".call .fill").count(), 72);
      await page.locator("#services").getByText("auth").waitFor();

      await page.getByLabel("Read", { exact: true }).selectOption("storefront.loop");
      await page.getByRole("button", { name: "Trace" }).click();
      await page.locator("#trace").getByText("cycle:").waitFor();
      await page.locator("#refusals").getByText("cycle").waitFor();
    }),
  );

  test("the shop's server passes on only calls, from its own pages, and with no key", async () => {
    const call = new URL("/v1/read/storefront/home", shop);
    /** @type {(url: URL, headers: Record<string, string>) => Promise<number>} */
    const post = async (url, headers) => (await fetch(url, { method: "POST", body: "{}", headers })).status;

    assert.equal(await post(call, { Authorization: "Bearer unknown" }), 200);
    assert.equal(await post(call, { Origin: new URL(consoleUrl).origin }), 403);
    assert.equal(await post(new URL("/v1/survey", shop), {}), 404);
    assert.equal(await post(new URL(call.pathname, consoleUrl), { Origin: call.origin }), 403);
  });

  test("the console shows nodes die, and the shop carries on", { skip }, () =>
    visit(consoleUrl, async (page) => {
      await page.getByText("10 of 10").waitFor();
      process.kill(Number(demo.printed(/kill -9 (\d+)/)), "SIGKILL");

      const group = page.getByRole("article").filter({ hasText: "g1-r1" });
      await group.locator(".node", { hasText: "g1-r1" }).getByText("no answer").waitFor();
      await group.getByText("degraded").waitFor();
      await group.getByText("leader", { exact: true }).waitFor();

      // The console has been using g0-r0, and the shop comes to it after the reader.
      process.kill(Number(demo.printed(/kill -9 (\d+) +# reader-0/)), "SIGKILL");
      const log = readFileSync(`${demo.printed(/STILLFRAME_CLUSTER=(\S+)/)}/logs/g0-r0.log`, "utf8");
      process.kill(Number(/pid (\d+)/.exec(log)?.[1]), "SIGKILL");
      await page.getByText("This node does not answer").waitFor();
      await page.goto(`${shop}#/product/42`);
      await page.getByRole("button", { name: "Add to cart" }).waitFor();
    }),
  );
});
