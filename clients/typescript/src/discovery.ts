import type { ReaderKeys } from "./affinity.js";
import type { Listed, Nodes } from "./nodes.js";

const PERIOD_MS = 5_000;
const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1])$/;

/** A URL to which a key may be sent, with no final slash. */
export function nodeUrl(text: string): string {
  const url = new URL(text);
  if (url.protocol !== "https:" && !(url.protocol === "http:" && LOOPBACK.test(url.hostname))) {
    throw new RangeError(`a node's URL is https, or http on loopback, not ${text}`);
  }
  if (url.search || url.hash || url.username) {
    throw new RangeError(`the URL of ${url.host} may have a path, but no user, query or fragment`);
  }
  return url.origin + url.pathname.replace(/\/+$/, "");
}

/** Asks the cluster now and then which nodes it has, and which are readers. No call waits for that. */
export class Discovery {
  #askAt = 0;

  constructor(
    private readonly nodes: Nodes,
    private readonly get: (url: string) => Promise<unknown>,
  ) {}

  /** Hears that a node is answering. */
  reached(url: string): void {
    if (performance.now() >= this.#askAt) {
      this.#askAt = performance.now() + PERIOD_MS;
      // Without an answer, the client goes on with the nodes that it knows.
      this.#ask(url).catch(() => {});
    }
  }

  /** A URL that the cluster does not list is a gateway's, and a client must not go round its gateway. */
  async #ask(url: string): Promise<void> {
    const answer = (await this.get(url)) as { cluster?: string; nodes: Listed[]; reader_keys?: ReaderKeys };
    const listed = answer.nodes.map((node) => ({ ...node, url: nodeUrl(node.url) }));
    if (listed.some((node) => node.url === url)) {
      this.nodes.learn(listed, answer.cluster);
      this.nodes.learnKeys(answer.reader_keys);
    }
  }
}
