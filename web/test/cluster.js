import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

const STILLFRAME = fileURLToPath(new URL("../../stillframe", import.meta.url));
const ENV = { ...process.env, STILLFRAME_JAVA_OPTS: "-XX:TieredStopAtLevel=1" };

/** @param {string[]} args */
export function run(...args) {
  return feed("", ...args);
}

/**
 * @param {string} input
 * @param {string[]} args
 */
export function feed(input, ...args) {
  return execFileSync(STILLFRAME, args, { env: ENV, encoding: "utf8", stdio: "pipe", input });
}

/**
 * Starts a command that keeps a cluster running, and waits until it mentions Ctrl-C.
 * @param {string[]} args
 */
export async function start(...args) {
  const child = spawn(STILLFRAME, args, { env: ENV, stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  let output = "";
  for await (const line of createInterface(child.stdout)) {
    output += `${line}\n`;
    if (line.includes("Ctrl-C")) break;
  }
  assert.match(output, /Ctrl-C/, `stillframe ${args[0]} ended early`);
  return {
    /** @param {RegExp} pattern its first group is what is wanted */
    printed: (pattern) => pattern.exec(output)?.[1] ?? assert.fail(`no ${pattern} in ${output}`),
    async stop() {
      child.kill();
      await exited;
    },
  };
}

/**
 * The first of some free ports in a row, below those that the kernel gives to outgoing connections.
 * @param {number} count
 */
export async function freePorts(count) {
  for (;;) {
    const first = 20_000 + Math.floor(Math.random() * 12_000);
    const free = await Promise.all(Array.from({ length: count }, (_, i) => isFree(first + i)));
    if (free.every(Boolean)) return String(first);
  }
}

/** @param {number} port */
function isFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}
