// Does what Counting.java does, until its input ends. Prints a line when it is under way, and then its total.
import assert from "node:assert/strict";
import { StillframeClient } from "@stillframe/client";

const [name, ...nodes] = process.argv.slice(2);
const client = new StillframeClient({ nodes });
const patient = { deadlineMs: 60_000 };
let stopped = false;
process.stdin.on("end", () => (stopped = true)).resume();

let total = 0;
do {
  total++;
  assert.equal((await client.update<{ total: number }>("counts", "add", name, patient)).result.total, total);
  const reads = Array.from({ length: total % 2 ? 32 : 1 }, () => client.read<{ total: number }>("front", "get", name, patient));
  for (const read of await Promise.all(reads)) {
    assert.equal(read.result.total, total);
  }
  if (total === 1) {
    console.log();
  }
} while (!stopped);
client.close();
console.log(total);
