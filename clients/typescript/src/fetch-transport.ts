import { judge } from "./reply-checks.js";
import {
  type Attempt,
  type Headers,
  OBEYED,
  type Stream,
  type Transport,
  textOf,
  VERDICT,
  withDeadline,
} from "./transport.js";

/**
 * Makes single attempts with `fetch`. That hides whether a request has left, and may send it twice. So every lost request
 * counts as sent, and every refusal as one that came through a proxy.
 */
export class FetchTransport implements Transport {
  async get(url: string, headers: Headers): Promise<unknown> {
    return JSON.parse(await textOf(await this.open(url, headers, undefined, AbortSignal.timeout(1_000))));
  }

  async attempt(
    url: string,
    headers: Headers,
    body: string | undefined,
    waitMs: number,
    mostMs: number,
    abandon: AbortSignal,
  ): Promise<Attempt> {
    const end = performance.now() + mostMs;
    const stop = new AbortController();
    const giveUp = () => stop.abort();
    abandon.addEventListener("abort", giveUp);
    let timer = setTimeout(giveUp, waitMs);
    try {
      const reply = await this.open(url, withDeadline(headers, waitMs), body, stop.signal);
      const json = await textOf(reply, () => {
        if (performance.now() < end) {
          clearTimeout(timer);
          timer = setTimeout(giveUp, Math.min(waitMs, end - performance.now()));
        }
      });
      return judge(headers, false, reply, json);
    } catch (error) {
      return stop.signal.aborted
        ? { kind: "lost", code: "deadline", message: `no answer in ${waitMs} ms`, sent: true }
        : { kind: "lost", code: "unavailable", message: String(error), sent: true };
    } finally {
      clearTimeout(timer);
      abandon.removeEventListener("abort", giveUp);
    }
  }

  async open(url: string, headers: Headers, body: string | undefined, signal: AbortSignal): Promise<Stream> {
    const request = body === undefined ? {} : { method: "POST", body };
    const response = await fetch(url, { ...request, headers, signal, redirect: "error" }).catch((cause) => {
      // A browser does not tell a page which of the two it was.
      throw new Error("the node cannot be reached, or no key allows this page's origin", { cause });
    });
    const obeyed = response.headers.get(OBEYED) ?? undefined;
    return { status: response.status, isVerdict: response.headers.has(VERDICT), obeyed, parts: partsOf(response) };
  }

  /** The connections are the browser's. */
  close(): void {}
}

/** Not every browser can iterate over a body. */
async function* partsOf({ body }: Response): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  try {
    for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
      yield part.value;
    }
  } finally {
    reader?.cancel().catch(() => {});
  }
}
