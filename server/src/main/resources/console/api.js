/**
 * @typedef {object} Vitals
 * @property {number} at_us
 * @property {"leader" | "follower" | "recovering" | "reader" | "shared" | "spare"} role
 * @property {number} term
 * @property {number} height
 * @property {number} lag_ms
 * @property {boolean} ready
 * @property {boolean} stopped
 * @property {number} reads
 * @property {number} updates
 * @property {Record<string, number>} calls
 * @property {Record<string, number>} failures
 * @property {string[]} warnings
 * @property {Report} [report]
 */

/**
 * @typedef {object} Report what one node says of its clients' calls
 * @property {number} started_ms
 * @property {{name: string, calls: number, total_us: number, failures: Record<string, number>}[]} methods
 * @property {SlowCall[]} slow
 */

/**
 * @typedef {object} SlowCall
 * @property {number} id
 * @property {string} name
 * @property {string} service
 * @property {number} took_us
 * @property {number} age_ms
 * @property {string} caller
 * @property {string} argument
 * @property {boolean} repeatable
 * @property {string} [code]
 * @property {string} [message]
 * @property {Sums} [trace]
 */

/**
 * @typedef {object} Sums a trace without its tree. Only an update's has `runs`
 * @property {{service: string, method: string, calls: number, steps: number, rows?: number, self_us?: number}[]} [methods]
 * @property {boolean} [summed]
 * @property {number} [runs]
 * @property {number} [rounds]
 * @property {number} [steps]
 * @property {number} [queued_us]
 * @property {number} [waited_us]
 */

/** @typedef {{service: string, table: string, key: string[], value: string[], indexes: {name: string, key: string[]}[]}} Table */
/** @typedef {{shard?: string, key: unknown, value: unknown}} Row */

/** @typedef {{id: string, node: string, reader: boolean, vitals?: Vitals}} Replica */
/** @typedef {{name: string, shards: string[], nodes: Replica[]}} Group */

/**
 * @typedef {object} Survey
 * @property {string} node
 * @property {Record<string, string>} applications
 * @property {Group[]} groups
 * @property {Replica[]} readers
 * @property {Replica[]} shared_nodes
 */

/**
 * @typedef {object} Call
 * @property {string} service
 * @property {string} method
 * @property {string} group
 * @property {number} [height]
 * @property {string} [replica]
 * @property {number} rows
 * @property {boolean} reused
 * @property {boolean} moved
 * @property {number} start_us
 * @property {number} end_us
 * @property {string} [error]
 * @property {Call[]} calls
 */

/** @typedef {{result: unknown, heights: Record<string, number>, sub_reads: number, trace: Call & Sums}} Traced */

const PATIENCE_MS = 10_000;

/** Never stored, so that nothing can read it once the page is gone. */
let key = "";

/** A failure that the node reported. */
export class Refusal extends Error {
  /** @param {{error: {code: string, message: string}, trace?: Call & Sums}} reply */
  constructor({ error, trace }) {
    super(error.message);
    this.trace = trace;
    this.code = error.code;
  }
}

/** @param {string} adminKey */
export function useKey(adminKey) {
  key = adminKey;
}

export const hasKey = () => key !== "";

/** @type {(withCalls: boolean) => Promise<Survey>} */
export const survey = (withCalls) => request(`/v1/survey${withCalls ? "?calls=1" : ""}`).then(JSON.parse);

/** @returns {Promise<Table[]>} */
export const tables = () => request("/v1/admin/tables").then((text) => JSON.parse(text).tables);

/** @type {(table: Table, query: object) => Promise<{result: {rows: Row[], next: string | null}, frame: string}>} */
export const rows = ({ service, table }, query) =>
  request(`/v1/read/${service}/${encodeURIComponent(`${table}#rows`)}`, JSON.stringify(query)).then(exactly);

/** @param {string} json */
export const exactly = (json) => JSON.parse(json, keepDigits);

/** @returns {Promise<import("./reads.js").OpenApi>} */
export const openApi = () => request("/v1/openapi.json").then(JSON.parse);

/** @type {(path: string, argument: string) => Promise<Traced>} */
export async function trace(path, argument) {
  const text = await request(path, argument, { "Stillframe-Trace": "true" });
  return { ...JSON.parse(text), result: exactly(text).result };
}

/**
 * Makes each number print as the node sent it. JavaScript would round a long or a decimal.
 * @param {string} _name
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepDigits(_name, value, context) {
  const { rawJSON } = /** @type {JSON & {rawJSON(text?: string): unknown}} */ (JSON);
  return typeof value === "number" ? rawJSON(context?.source) : value;
}

/**
 * @param {string} path
 * @param {string | null} body
 * @param {Record<string, string>} headers
 */
async function request(path, body = null, headers = {}) {
  // Relative to the page, since a proxy may serve the cluster under a path.
  const response = await fetch(`..${path}`, {
    method: body === null ? "GET" : "POST",
    body,
    headers: key ? { ...headers, Authorization: `Bearer ${key}` } : headers,
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const text = await response.text();
  if (!response.ok) throw new Refusal(JSON.parse(text));
  return text;
}

/** @param {Survey} survey */
export function nodesOf({ groups, readers, shared_nodes }) {
  return [...groups.flatMap((group) => group.nodes), ...readers, ...shared_nodes];
}
