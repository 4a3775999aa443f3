import http from "node:http";
import https from "node:https";
import type { Code } from "./error.js";
import { parse } from "./json.js";

const MAX_ANSWER_BYTES = 256 << 20;

/** What a client has seen: a frame in decimal, and the text by which the cluster vouches for it. */
export interface Token {
  readonly frame: string;
  readonly text: string;
}

export interface AnswerBody {
  result: unknown;
  frame: string;
  token: string;
  heights?: Record<string, number>;
  read_heights?: Record<string, number>;
  trace?: unknown;
}

export interface Answered {
  readonly kind: "answered";
  readonly body: AnswerBody;
  readonly json: string;
}

/** How one request to one node ended. `lost`: nothing came back, or nothing that a node would say. */
export type Attempt =
  | Answered
  | { readonly kind: "refused"; readonly code: Code; readonly message: string }
  | {
      readonly kind: "lost";
      readonly code: "deadline" | "unavailable";
      readonly message: string;
      readonly sent: boolean;
    };

/** Makes single attempts. Not with `fetch`, which takes no private authority and hides whether a request has left. */
export class Transport {
  readonly #plain = new http.Agent({ keepAlive: true });
  readonly #secure: https.Agent;

  constructor(authority: string | undefined) {
    // Given an empty one, Node would trust every public authority.
    if (authority !== undefined && !String(authority).includes("CERTIFICATE-----")) {
      throw new RangeError("the authority must be the text of ca.pem, and this holds no certificate");
    }
    this.#secure = new https.Agent({ keepAlive: true, ca: authority, rejectUnauthorized: true });
  }

  post(url: URL, headers: Record<string, string>, body: string, waitMs: number): Promise<Attempt> {
    const secure = url.protocol === "https:";
    const agent = secure ? this.#secure : this.#plain;
    const request = (secure ? https : http).request(url, { method: "POST", headers, agent });
    return new Promise((resolve) => {
      let sent = false;
      const timer = setTimeout(() => lose("deadline", `no answer in ${waitMs} ms`), waitMs);
      function lose(code: "deadline" | "unavailable", message: string): void {
        clearTimeout(timer);
        request.destroy();
        resolve({ kind: "lost", code, message, sent });
      }
      // Nothing is written before this, so a request that fails earlier is certain to have no effect.
      function send(): void {
        sent = true;
        request.end(body);
      }
      request.on("socket", (socket) =>
        socket.connecting ? socket.once(secure ? "secureConnect" : "connect", send) : send(),
      );
      request.on("error", (error) => lose("unavailable", String(error)));
      request.on("response", (response) => {
        const chunks: Buffer[] = [];
        let size = 0;
        response.on("error", (error) => lose("unavailable", String(error)));
        response.on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          size += chunk.length;
          if (size > MAX_ANSWER_BYTES) {
            lose("unavailable", "the answer has no end");
          }
        });
        response.on("end", () => {
          clearTimeout(timer);
          resolve(interpret(response.statusCode ?? 0, Buffer.concat(chunks).toString()));
        });
      });
    });
  }

  close(): void {
    this.#plain.destroy();
    this.#secure.destroy();
  }
}

function interpret(status: number, json: string): Attempt {
  const body = tryParse(json);
  if (
    status === 200 &&
    body.result !== undefined &&
    typeof body.token === "string" &&
    /^-?\d+$/.test(`${body.frame}`)
  ) {
    return { kind: "answered", body: body as AnswerBody, json };
  }
  if (status >= 400 && typeof body.error?.code === "string") {
    return { kind: "refused", code: body.error.code, message: body.error.message ?? "" };
  }
  // Such as a proxy's error page, which says nothing of what the node did.
  return {
    kind: "lost",
    code: "unavailable",
    message: `status ${status} with a body that is not Stillframe's`,
    sent: true,
  };
}

function tryParse(json: string): Partial<AnswerBody> & { error?: { code?: Code; message?: string } } {
  try {
    return parse(json) ?? {};
  } catch {
    return {};
  }
}
