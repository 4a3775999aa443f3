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
 */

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
 * @property {number} height
 * @property {string} [replica]
 * @property {number} rows
 * @property {boolean} reused
 * @property {boolean} moved
 * @property {number} start_us
 * @property {number} end_us
 * @property {string} [error]
 * @property {Call[]} calls
 */

/** @typedef {{result: unknown, heights: Record<string, number>, sub_reads: number, trace: Call}} Traced */

const PATIENCE_MS = 10_000;

/** Never stored, so that nothing can read it once the page is gone. */
let key = "";

/** A failure that the node reported. */
export class Refusal extends Error {
  /** @param {{code: string, message: string}} error */
  constructor(error) {
    super(error.message);
    this.code = error.code;
  }
}

/** @param {string} adminKey */
export function useKey(adminKey) {
  key = adminKey;
}

export const hasKey = () => key !== "";

/** @returns {Promise<Survey>} */
export const survey = () => request("/v1/survey").then(JSON.parse);

/** @returns {Promise<import("./reads.js").OpenApi>} */
export const openApi = () => request("/v1/openapi.json").then(JSON.parse);

/** @type {(path: string, argument: string) => Promise<Traced>} */
export async function trace(path, argument) {
  const text = await request(path, argument, { "Stillframe-Trace": "true" });
  return { ...JSON.parse(text), result: JSON.parse(text, keepDigits).result };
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
  if (!response.ok) throw new Refusal(JSON.parse(text).error);
  return text;
}

/** @param {Survey} survey */
export function nodesOf({ groups, readers, shared_nodes }) {
  return [...groups.flatMap((group) => group.nodes), ...readers, ...shared_nodes];
}
