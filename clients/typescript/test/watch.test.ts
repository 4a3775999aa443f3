import assert from "node:assert/strict";
import { describe, type TestContext, test } from "node:test";
import { StillframeClient as InBrowser } from "../src/browser.js";
import { EventParser } from "../src/events.js";
import { StillframeClient as InNode, type Live } from "../src/index.js";
import { sleep } from "../src/platform.js";
import { dozing, hangUp, MockStream, mockNode, refuse, type Step, streams, verdict } from "./mock.js";

const brief = ({ result, error, stale }: Live<unknown>) => `${error?.message ?? result}${stale ? ", stale" : ""}`;
const next = async (watch: AsyncIterator<Live<unknown>>) => brief((await watch.next()).value);

for (const [name, StillframeClient] of Object.entries({ "in Node": InNode, "with fetch": InBrowser })) {
  describe(`a watch ${name}`, () => {
    async function start(t: TestContext, ...script: Step[]) {
      const node = await mockNode(t, script);
      const client = new StillframeClient({ nodes: [node.url] });
      t.after(() => client.close());
      return { node, client };
    }

    test("gives results and refusals, until its loop is left", async (t) => {
      const stream = new MockStream();
      const { node, client } = await start(t, stream.step);
      const pushes = [new Error("sold out"), "back"];
      const seen = [];
      void stream.answers(1, ["ink"]);
      for await (const live of client.watch("shop", "item", { id: 2n ** 60n })) {
        if (seen.push(brief(live)) === 3) {
          break;
        }
        await stream.send("unknown", {});
        await stream.answers(1 + seen.length, [pushes.shift()]);
      }

      assert.deepEqual(seen, ["ink", "rejected: sold out", "back"]);
      assert.equal(
        node.seen[0]?.body,
        '{"watches":[{"service":"shop","method":"item","argument":{"id":1152921504606846976}}]}',
      );
      assert.equal(client.token?.text, "t3");
      await stream.closed();
    });

    test("skips to the latest state for a slow loop", async (t) => {
      const stream = new MockStream();
      const { client } = await start(t, stream.step);
      const watch = client.watchAll([
        ["shop", "a"],
        ["shop", "b"],
        ["shop", "c"],
      ]);
      void stream.answers(1, ["a1", "b1", "c1"]);
      await watch.next();
      await stream.answers(2, { 0: "a2" });
      await stream.answers(3, { 0: "a3", 2: "c3" });
      while (client.token?.frame !== "3") {
        await sleep(1);
      }

      assert.deepEqual((await watch.next()).value.map(brief), ["a3", "b1", "c3"]);
    });

    test("is stale once a heartbeat is missed, and current again at the next", async (t) => {
      const stream = new MockStream();
      const { node, client } = await start(t, stream.step);
      const watch = client.watch("shop", "item");
      void stream.answers(1, ["ink"], 20);

      assert.deepEqual([await next(watch), await next(watch)], ["ink", "ink, stale"]);
      await stream.answers(2, []);
      assert.equal(await next(watch), "ink");
      assert.equal(node.seen.length, 1);
    });

    test("counts an answer's age from when it was sent, and leaves a stream that stays behind", async (t) => {
      const [slow, quick] = [new MockStream(), new MockStream()];
      const { client } = await start(t, slow.step, quick.step);
      const doze = dozing(t);
      const watch = client.watch("shop", "item");
      void slow.answers(1, ["ink"], 60_000, 0);
      assert.equal(await next(watch), "ink");

      doze(100_000);
      assert.equal(await next(watch), "ink, stale");
      await slow.answers(2, ["pen"], 60_000, 10);
      assert.equal(await next(watch), "pen, stale");

      doze(100_000);
      void quick.answers(4, ["nib"], 60_000, 0);
      await slow.answers(3, [], 60_000, 20);
      assert.equal(await next(watch), "nib");
    });

    test("leaves a stream that its late request keeps stale, and bears with the next for longer", async (t) => {
      const [first, second, prompt] = [new MockStream(), new MockStream(), new MockStream()];
      const doze = dozing(t);
      const held =
        (stream: MockStream): Step =>
        (response) => {
          doze(100_000);
          stream.step(response);
        };
      const { client } = await start(t, held(first), held(second), prompt.step);
      const watch = client.watch("shop", "item");
      void first.answers(1, ["ink"], 60_000, 0);
      assert.equal(await next(watch), "ink, stale");

      doze(70_000);
      void second.answers(3, ["pen"], 60_000, 0);
      await first.answers(2, [], 60_000, 70_000);
      assert.equal(await Promise.race([next(watch), sleep(15_000, t.signal)]), "pen, stale");

      doze(70_000);
      await second.answers(4, ["cap"], 60_000, 80_000);
      assert.equal(await next(watch), "cap, stale");
      void prompt.answers(7, ["nib"], 60_000, 0);
      await second.answers(5, ["pad"], 60_000, 90_000);
      assert.equal(await next(watch), "pad, stale");

      doze(70_000);
      await second.answers(6, [], 60_000, 160_000);
      assert.equal(await next(watch), "nib");
    });

    test("resumes from its newest token, and shows nothing of a node that goes back", async (t) => {
      const [first, last] = [new MockStream(), new MockStream()];
      const { node, client } = await start(t, first.step, hangUp, streams(4, "older"), last.step);
      const watch = client.watch("shop", "item");
      void first.answers(5, ["ink"]);
      await watch.next();
      await first.break();

      assert.equal(await next(watch), "ink, stale");
      void last.answers(6, ["newer"]);
      assert.equal(await next(watch), "newer");
      assert.deepEqual(node.header("stillframe-token"), [undefined, "t5", "t5", "t5"]);
    });

    test("goes on when another watch of its stream comes to need the admin key", async (t) => {
      const both = new MockStream();
      const error = { code: "unauthorized", message: "shop.margin needs the admin key" };
      const { client } = await start(t, both.step, verdict({ error }, 403), streams(2, "newer"));
      const [stock, margin] = [client.watch("shop", "stock"), client.watch("shop", "margin")];
      void both.answers(1, ["ink", 30]);
      await Promise.all([stock.next(), margin.next()]);
      await both.send("error", { error });

      await assert.rejects(margin.next(), { code: "unauthorized" });
      assert.equal(await next(stock), "newer");
    });

    test("leaves a silent node for another", async (t) => {
      const silent = new MockStream(30);
      const steps = [silent.step, streams(2, "newer")];
      const inTurn: Step = (response) => steps.shift()?.(response);
      const nodes = [await mockNode(t, [inTurn]), await mockNode(t, [inTurn])];
      const client = new StillframeClient({ nodes: nodes.map((node) => node.url) });
      void silent.answers(1, ["ink"]);
      for await (const { result } of client.watch("shop", "item")) {
        if (result === "newer") {
          client.close();
        }
      }

      assert.deepEqual(
        nodes.map((node) => node.seen.length),
        [1, 1],
      );
    });

    test("shares a connection, and is not disturbed by a watch that comes, goes or is wrong", async (t) => {
      const last = new MockStream();
      const byRequest: Step = (response) => {
        const methods = JSON.parse(`${node.seen.at(-1)?.body}`).watches.map((each: { method: string }) => each.method);
        (methods.includes("wrong")
          ? refuse("not_found")
          : isLast && methods.length === 1
            ? last.step
            : streams(1, ...methods))(response);
      };
      let isLast = false;
      const { node, client } = await start(t, byRequest);
      const stop = new AbortController();
      const kept = client.watch("shop", "a");
      await kept.next();
      const keptNext = next(kept);
      const wrong = assert.rejects(client.watch("shop", "wrong").next(), { code: "not_found" });
      const passing = client.watch("shop", "b", null, { signal: stop.signal });

      assert.equal(await next(passing), "b");
      await wrong;
      assert.match(`${node.seen.at(-1)?.body}`, /"a".*"b"/);
      const ending = passing.next();
      isLast = true;
      stop.abort();
      assert.equal((await ending).done, true);
      await last.answers(2, ["a"]);
      await last.answers(3, ["changed"]);
      assert.equal(await keptNext, "changed");
    });

    test("throws if there is no first answer in time, or a deployment removes its method", async (t) => {
      const { client: unserved } = await start(t, refuse("unavailable"));
      await assert.rejects(unserved.watch("shop", "item", null, { deadlineMs: 100 }).next(), /unavailable|deadline/);

      const stream = new MockStream();
      const { client } = await start(t, stream.step);
      const watch = client.watch("shop", "item");
      void stream.answers(1, ["ink"]);
      await watch.next();
      await stream.send("error", { error: { code: "not_found", message: "no such method" } });
      await assert.rejects(watch.next(), { code: "not_found", reason: "no such method" });
      assert.equal((await watch.next()).done, true);
    });
  });
}

test("events are the same wherever the stream is cut", () => {
  const bytes = Buffer.from('event: answers\ndata: {"a":"é😀"}\n\n: a comment\nevent: heartbeat\ndata: {}\n\n');
  for (let cut = 0; cut <= bytes.length; cut++) {
    const parser = new EventParser();
    assert.deepEqual(
      [...parser.take(bytes.subarray(0, cut)), ...parser.take(bytes.subarray(cut))],
      [
        { name: "answers", data: ' {"a":"é😀"}' },
        { name: "heartbeat", data: " {}" },
      ],
    );
  }
});
