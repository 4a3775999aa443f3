// The package in Node.
import { Client, type ClientOptions } from "./client.js";
import { NodeTransport } from "./node/transport.js";

export * from "./common.js";

export class StillframeClient extends Client {
  constructor(options: ClientOptions) {
    super(options, new NodeTransport(options.authority));
  }
}
