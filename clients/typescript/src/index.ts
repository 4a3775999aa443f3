export type { CallOptions, ReadOptions, UpdateOptions } from "./client.js";
export { type Answer, type ClientOptions, StillframeClient } from "./client.js";
export { Decimal } from "./decimal.js";
export { CallError, type Code } from "./error.js";
export type { Batch, Change, Follower } from "./follower.js";
export type { Token } from "./transport.js";
