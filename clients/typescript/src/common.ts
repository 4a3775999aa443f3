// What the package exports in Node and in browsers alike.
export type { Answer, CallOptions, ClientOptions, ReadOptions, UpdateOptions } from "./client.js";
export type { UserToken } from "./credential.js";
export { Decimal } from "./decimal.js";
export { CallError, type Code } from "./error.js";
export type { Batch, Change, Follower } from "./follower.js";
export type { Token } from "./transport.js";
export type { TypedClient } from "./typed.js";
export type { Live, Watched, WatchOptions } from "./watch.js";
