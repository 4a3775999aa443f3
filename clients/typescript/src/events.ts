import { MAX_ANSWER_BYTES } from "./transport.js";

export interface ServerEvent {
  readonly name: string;
  readonly data: string;
}

/** Takes a node's server-sent events apart, however they were cut on their way. Each has one line of data. */
export class EventParser {
  readonly #decoder = new TextDecoder();
  #line = "";
  #name = "";

  /** The events that this part completes. */
  take(part: Uint8Array): ServerEvent[] {
    const [more = "", ...later] = this.#decoder.decode(part, { stream: true }).split("\n");
    const lines = [this.#line + more, ...later];
    this.#line = lines.pop() ?? "";
    if (this.#line.length > MAX_ANSWER_BYTES) {
      throw new Error("the answer has no end");
    }
    const events: ServerEvent[] = [];
    for (const line of lines) {
      if (line.startsWith("event:")) {
        this.#name = line.slice("event:".length).trim();
      } else if (line.startsWith("data:")) {
        events.push({ name: this.#name, data: line.slice("data:".length) });
        this.#name = "";
      }
    }
    return events;
  }
}
