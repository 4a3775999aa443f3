// The package in browsers, and wherever else there is only `fetch`.
import { Client, type ClientOptions } from "./client.js";
import { FetchTransport } from "./fetch-transport.js";

export * from "./common.js";

export class StillframeClient extends Client {
  constructor(options: ClientOptions) {
    if (options.authority !== undefined) {
      throw new RangeError("a page cannot choose an authority: call a gateway whose certificate the browser trusts");
    }
    super(options, new FetchTransport());
  }
}
