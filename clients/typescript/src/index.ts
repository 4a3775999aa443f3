// The package in Node.
import { Client, type ClientOptions } from "./client.js";
import { NodeTransport } from "./node/transport.js";

export * from "./common.js";

export class StillframeClient extends Client {
  constructor(options: ClientOptions) {
    if (options.authority !== undefined && options.nodes.some((url) => /^http:/i.test(url))) {
      throw new RangeError("an authority vouches only for https, so give no http URL with it");
    }
    super(options, new NodeTransport(options.authority));
  }
}
