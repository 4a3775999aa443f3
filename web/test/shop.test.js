/** @import {Locator, Page} from "playwright-core" */
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { skip, visit } from "./browser.js";
import { freePorts, start } from "./cluster.js";

const UPDATES = "**/v1/update/**";
const WATCHES = "**/v1/watch/**";
const OUTAGE = { status: 503, json: { error: { code: "unavailable", message: "no node answers" } } };

describe("the demo, with hasty users and a bad link", { skip }, () => {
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

  /** @type {(path: string, fields: object) => Promise<any>} */
  const call = async (path, fields) => {
    const body = JSON.stringify({ user: 7, ...fields });
    const headers = { "Stillframe-Consistency": "fresh", "Stillframe-Deadline-Ms": "5000" };
    const answer = await (await fetch(new URL(`/v1/${path}`, shop), { method: "POST", body, headers })).json();
    return answer.result ?? assert.fail(JSON.stringify(answer));
  };
  const order = async () => (await call("update/storefront/checkout", { session: 1, product: 1 })).number;
  const cart = async () => {
    const { listings } = await call("read/storefront/cart", { session: 1 });
    return listings.map((/** @type {{product: number}} */ line) => line.product);
  };

  /**
   * Returns the number of the last order.
   * @param {number[]} products
   */
  async function fillCart(...products) {
    const number = await order();
    for (const product of products) await call("update/storefront/add_to_cart", { product });
    return number;
  }

  test("a cart that is checked out twice is ordered once", async () => {
    const last = await fillCart(5, 6);
    await visit("about:blank", async (page) => {
      await replayFirstAnswer(page);
      await page.goto(`${shop}#/cart`);
      await page.locator(".line").first().waitFor();
      await order();
      const replied = page.waitForResponse(UPDATES);
      await page.getByRole("button", { name: "Check out" }).click();
      await replied;
    });
    assert.equal(await order(), last + 2);
  });

  /** @type {(product: number) => Promise<{stock: {available: number}, item: {title: string}}>} */
  const listing = async (product) => (await call("read/storefront/product", { session: 1, product })).listing;

  /** @type {(path: string, body: object) => Promise<void>} */
  const trade = async (path, body) => {
    const reply = await fetch(new URL(`/v1/update/${path}`, shop), { method: "POST", body: JSON.stringify(body) });
    assert.equal(reply.status, 200, await reply.text());
  };

  /** @param {number} product */
  async function sellOut(product) {
    const buyer = { user: 8, session: 1, product };
    while ((await listing(product)).stock.available > 0) {
      for (let unit = Math.min(10, (await listing(product)).stock.available); unit > 0; unit--) {
        await trade("storefront/add_to_cart", { user: 8, product });
      }
      await trade("storefront/checkout", buyer);
    }
  }

  for (const [what, change, complaint] of /** @type {const} */ ([
    ["a line was added", () => call("update/storefront/add_to_cart", { product: 9 }), /cart has changed/],
    ["a price rose", () => trade("pricing/price", { product: 6, cents: 99_999 }), /price has changed/],
  ])) {
    test(`a checkout orders nothing if ${what} since the page was drawn`, async () => {
      const last = await fillCart(5, 6);
      await visit("about:blank", async (page) => {
        await replayFirstAnswer(page);
        await page.goto(`${shop}#/cart`);
        await page.locator(".line").first().waitFor();
        await change();
        const before = await cart();
        await page.getByRole("button", { name: "Check out" }).click();
        assert.match(String(await page.locator("#notice:not(:empty)").textContent()), complaint);
        assert.deepEqual(await cart(), before);

        await page.unroute(WATCHES);
        await page.reload();
        const total = String(await page.locator(".sheet > .between .price").textContent());
        await page.getByRole("button", { name: "Check out" }).click();
        const placed = page.locator(".sheet").filter({ hasText: `Order ${last + 1}` });
        assert.equal(await placed.locator(".price").first().textContent(), total);
        await placed.getByText((await listing(5)).item.title).waitFor();
      });
    });
  }

  test("what is sold out cannot be picked, and does not cost the rest of the cart", async () => {
    await fillCart(5, 77);
    await sellOut(77);
    await visit(`${shop}#/cart`, async (page) => {
      await page.locator(".line").last().getByText("Sold out").waitFor();
      await page.getByRole("button", { name: "Check out" }).click();
      assert.match(String(await page.locator("#notice:not(:empty)").textContent()), /is sold out/);
      assert.deepEqual(await cart(), [5, 77]);
      await page.goto(`${shop}#/product/77`);
      await page.locator(".details").getByText("Sold out").waitFor();
      assert.equal(await page.getByRole("button").count(), 0);

      await order();
      await page.goto(`${shop}#/orders`);
      await page.getByRole("button", { name: "Put the rest back" }).click();
      await page.getByText("They are in your").waitFor();
      assert.deepEqual(await cart(), [5]);
    });
  });

  test("a slow checkout leaves the shopper on the page that they went to", async () => {
    await fillCart(5);
    await visit(`${shop}#/cart`, async (page) => {
      await page.route(UPDATES, (route) => page.waitForURL(/product/).then(() => route.continue()));
      await page.getByRole("button", { name: "Check out" }).click();
      await page.goto(`${shop}#/product/42`);
      await page.getByText("has been placed").waitFor();
      assert.match(page.url(), /product/);
    });
  });

  test("the second half of a double click on a card presses no button of the next page", async () => {
    await fillCart();
    await visit(shop, async (page) => {
      await page.locator(".card").first().waitFor();
      // The next page then comes within the double click, however busy the machine is.
      await page.clock.install();
      await page.clock.pauseAt(Date.now() + 1000);
      await page.locator(".card").first().dispatchEvent("click");
      const add = page.getByRole("button", { name: "Add to cart" });
      await add.dispatchEvent("click");
      await page.clock.resume();
      await add.click({ trial: true });
      assert.deepEqual(await cart(), []);
    });
  });

  test("on a phone, the page's state stays in view, and no notice covers the menu", async () => {
    await fillCart();
    await visit(`${shop}#/product/42`, async (page) => {
      await page.setViewportSize({ width: 360, height: 640 });
      await page.getByRole("button", { name: "Add to cart" }).click();
      const notice = await page.locator("#notice:not(:empty)").boundingBox();
      await page.evaluate(() => scrollTo(0, 2000));
      const menu = await page.locator("nav").boundingBox();
      assert.ok(menu && notice && menu.y >= 0 && menu.y + menu.height <= notice.y);
    });
  });

  test("a double click makes one change", async () => {
    await fillCart(5, 6, 7, 8, 9);
    await visit(`${shop}#/cart`, async (page) => {
      await page.route(UPDATES, (route) => sleep(40).then(() => route.continue()));
      for (const gapMs of [30, 300]) await doubleClick(page.getByRole("button", { name: "Remove" }).first(), gapMs);
      assert.deepEqual(await cart(), [7, 8, 9]);
      await page.goto(`${shop}#/product/42`);
      await doubleClick(page.getByRole("button", { name: "Add to cart" }), 300);
      assert.deepEqual(await cart(), [7, 8, 9, 42]);
    });
  });

  test("an update whose reply is lost is repeated under its key, or is said to be in doubt", async () => {
    await fillCart();
    await visit(`${shop}#/product/42`, async (page) => {
      let losses = 1;
      await page.route(UPDATES, async (route) => {
        const response = await route.fetch();
        if (losses > 1) await sleepMachine(page);
        await (losses-- > 0 ? route.abort() : route.fulfill({ response }));
      });
      const add = page.getByRole("button", { name: "Add to cart" });
      await add.click();
      assert.match(String(await page.locator("#notice:not(:empty)").textContent()), /is in your cart/);
      assert.deepEqual(await cart(), [42]);

      losses = 2;
      await add.click();
      await page.getByText("may or may not").waitFor();
    });
  });

  test("a watch and an update that have the same refused token both go on without it", async () => {
    await fillCart();
    await visit(`${shop}#/product/41`, async (page) => {
      await page.getByText("Live").waitFor();
      const json = { error: { code: "bad_token", message: "it is of another cluster" } };
      /** @type {import("playwright-core").Route[]} */
      const held = [];
      let isHeld = () => {};
      const bothAreHeld = new Promise((resolve) => {
        isHeld = () => held.length === 2 && resolve(undefined);
      });
      /** @param {import("playwright-core").Route} route */
      const hold = (route) => {
        held.push(route);
        isHeld();
      };
      await page.route(UPDATES, hold, { times: 1 });
      await page.route(WATCHES, hold, { times: 1 });
      await page.getByRole("button", { name: "Add to cart" }).click();
      await page.goto(`${shop}#/product/42`);
      await bothAreHeld;
      await Promise.all(held.map((route) => route.fulfill({ status: 400, json })));
      await page.locator(".stock").waitFor();
      while ((await cart()).length === 0) {
        assert.doesNotMatch(String(await page.locator("body").textContent()), /another cluster/);
      }
      assert.deepEqual(await cart(), [41]);
    });
  });

  test("in an outage, a new address does not keep the old page, and a failure's notice ends with it", () =>
    visit(`${shop}#/product/42`, async (page) => {
      await page.getByText("Live").waitFor();
      await page.route("**/v1/**", (route) => route.fulfill(OUTAGE));
      await page.getByRole("button", { name: "Add to cart" }).click();
      await sleepMachine(page);
      await page.getByText("no node answers").waitFor();
      await page.unroute("**/v1/**");
      await sleepMachine(page);
      await page.getByText("no node answers").waitFor({ state: "hidden" });

      await page.route(WATCHES, (route) => route.fulfill(OUTAGE));
      await page.locator(".card").first().click();
      await page.waitForResponse(WATCHES);
      assert.equal(await page.getByRole("button").count(), 0);
    }));

  test("the cart says what it does with equal products, and when it is full", async () => {
    await fillCart(1, 2, 3, 4, 5, 6, 7, 8, 5);
    await visit(`${shop}#/product/42`, async (page) => {
      await page.getByRole("button", { name: "Add to cart" }).click();
      await page.getByText("is in your").waitFor();
      await page.getByRole("button", { name: "Add to cart" }).click();
      await page.getByText("cart is full").waitFor();
      assert.deepEqual(await cart(), [1, 2, 3, 4, 5, 6, 7, 8, 5, 42]);
      await page.goto(`${shop}#/cart`);
      await page.getByRole("button", { name: "Remove all 2" }).waitFor();
      assert.equal(await page.locator(".line").count(), 9);
    });
  });

  test("a list that is cut says so, and has the newest order", async () => {
    let newest = 0;
    while (newest <= 100) newest = await order();
    await visit(`${shop}#/orders`, async (page) => {
      assert.equal(await page.locator("h3").first().textContent(), `Order ${newest}`);
      await page.getByText("Only the newest 100").waitFor();
      await page.goto(`${shop}#/search/12`);
      await page.getByText("Only the first 18").waitFor();
    });
  });

  test("only a page that is watched is live or out of date, also after a sleep or a late stream", () =>
    visit(shop, async (page) => {
      await page.getByText("Live").waitFor();
      await page.evaluate(() => {
        const note = (/** @type {MutationRecord[]} */ changes) => {
          document.title += changes.map((change) => change.addedNodes[0]?.textContent).join();
        };
        new MutationObserver(note).observe(document.querySelector("#pulse") ?? document, { childList: true });
      });
      await sleepMachine(page);
      await page.waitForFunction(() => /Out of date.*Live/.test(document.title));

      await page.goto(`${shop}#/search/word`);
      await page.getByText("They go by number").waitFor();
      assert.equal(await page.locator("#pulse").textContent(), "");

      await replayFirstAnswer(page, () => sleepMachine(page));
      const seen = (await page.title()).length;
      await page.goto(`${shop}#/product/42`);
      await page.locator(".stock").waitFor();
      assert.doesNotMatch((await page.title()).slice(seen), /Live/);
    }));

  test("the console says that a key is wrong", () =>
    visit(consoleUrl, async (page) => {
      await page.getByLabel("Read", { exact: true }).selectOption("storefront.home");
      await page.getByRole("button", { name: "Trace" }).click();
      await page.getByLabel("Admin key").fill("wrong");
      const refused = page.waitForResponse((reply) => reply.url().endsWith("survey") && reply.status() === 401);
      await page.keyboard.press("Enter");
      await (await refused).finished();
      await sleep(200);
      await page.getByText("no such key").waitFor();
    }));

  test("the console calls no group with two leaders healthy, and no silent node live", () =>
    visit(consoleUrl, async (page) => {
      await page.getByText("10 of 10").waitFor();
      const json = await (await fetch(new URL("/v1/survey", consoleUrl))).json();
      for (const [place, { vitals }] of json.groups[1].nodes.entries()) {
        Object.assign(vitals, { role: place < 2 ? "leader" : "follower", term: place === 0 ? 98 : 99 });
      }
      await page.route("**/v1/survey", (route) => route.fulfill({ json }));
      assert.match(String(await page.locator("h2", { hasText: "term 99" }).textContent()), /degraded/i);
      json.groups[1].nodes[1].vitals.stopped = true;
      await page.getByText("stopped for good").waitFor();

      await page.route("**/v1/survey", () => {});
      let gaveUp = false;
      page.on("requestfailed", () => {
        gaveUp = true;
      });
      await page.getByText("This node does not answer").waitFor();
      assert.equal(gaveUp, false);
    }));
});

/**
 * The page times the gap itself, so that a busy machine cannot make two clicks of it.
 * @param {Locator} button
 * @param {number} gapMs
 */
async function doubleClick(button, gapMs) {
  await button.evaluate(async (/** @type {HTMLElement} */ element, ms) => {
    element.click();
    await new Promise((resume) => setTimeout(resume, ms));
    element.click();
  }, gapMs);
  await button.click({ trial: true });
}

/**
 * A sleep moves the wall clock, and no timer.
 * @param {Page} page
 */
function sleepMachine(page) {
  return page.evaluate(() => {
    const wall = Date.now;
    Date.now = () => wall() + 3_600_000;
  });
}

/**
 * Gives every watch the answer that the first got, as a link that lags would.
 * @param {Page} page
 */
function replayFirstAnswer(page, delay = async () => {}) {
  /** @type {object | undefined} */
  let first;
  return page.route(WATCHES, async (route) => {
    const url = route.request().url().replace("/watch/", "/read/");
    first ??= await (await route.fetch({ url, headers: { "Stillframe-Consistency": "fresh" } })).json();
    await delay().catch(() => {}); // The test may have closed the page.
    const answer = JSON.stringify({ ...first, sent_ms: 0, fresh_ms: 2000 });
    await route.fulfill({ body: `event: answer\ndata: ${answer}\n\n` });
  });
}
