import { readFileSync } from "node:fs";

const REREAD_MS = 1_000;

/** The certificates that a client trusts. Those of a file follow it, so that a client that runs for months survives a rotation. */
export class Authority {
  readonly #file: URL | undefined;
  #text: string;
  #readAt = performance.now();

  constructor(textOrFile: string | URL) {
    this.#file = textOrFile instanceof URL ? textOrFile : undefined;
    this.#text = checked(this.#file ? readFileSync(this.#file, "utf8") : String(textOrFile));
  }

  text(): string {
    if (this.#file && performance.now() - this.#readAt >= REREAD_MS) {
      this.#readAt = performance.now();
      try {
        this.#text = checked(readFileSync(this.#file, "utf8"));
      } catch {
        // The file is being copied, or was needed only at the start. What it held last stands.
      }
    }
    return this.#text;
  }
}

/** Given an empty one, Node would trust every public authority. */
function checked(text: string): string {
  if (!text.includes("END CERTIFICATE-----")) {
    throw new RangeError("the authority must be the text of ca.pem, or its file URL, and this holds no certificate");
  }
  return text;
}
