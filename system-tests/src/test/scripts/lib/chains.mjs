// node chains.mjs WORK PORT...: each writer raises three counters in turn, and passes no token on. Readers check P1, P3, P4 and P12
// until WORK/enough exists. Wrong answers go to WORK/wrong.
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
const [work, ...ports] = process.argv.slice(2);
const WRITERS = 8, TWIN = 1000, agent = new http.Agent({ keepAlive: true }), acknowledged = new Map(), checked = {};
const pick = (list) => list[Math.floor(Math.random() * list.length)];
const over = () => fs.existsSync(`${work}/enough`);
const chains = Array.from({ length: WRITERS }, (_, writer) => [0, 1, 2].map((place) => 3 * writer + place));

const call = (path, body, headers = {}) => new Promise((done) => {
  const port = pick(ports);
  const request = http.request({ port, agent, method: "POST", path: `/v1/${path}`, headers, timeout: 700 }, (reply) => {
    let text = "";
    reply.on("data", (part) => (text += part)).on("error", () => done(null))
      .on("end", () => {
        if (reply.statusCode !== 200 && path.startsWith("update")) fs.writeFileSync(`${work}/refused`, `${path} ${body}: ${text}`);
        done(reply.statusCode === 200 ? { port, ...JSON.parse(text) } : null);
      });
  });
  request.on("timeout", () => request.destroy()).on("error", () => done(null)).end(JSON.stringify(body));
});

function check(rule, answer, holds, ...context) {
  if (!answer) return;
  checked[rule] = (checked[rule] ?? 0) + 1;
  if (!holds(answer.result)) fs.appendFileSync(`${work}/wrong`, `${rule}: ${JSON.stringify([answer, ...context])}\n`);
}

async function readWithToken(key, least, seen) {
  check("token", await call("read/kv/get", key, { "Stillframe-Token": seen.token }), (got) => got >= least, key, least, seen);
}

async function write(chain, writer) {
  for (let round = 1; !over(); round++) {
    for (const key of chain) {
      const method = key === chain[1] ? ["add", "add", "both", "post"][writer % 4] : "add";
      let answer;
      while (!(answer = await call(`update/kv/${method}`, key, { "Idempotency-Key": `${key}-${round}` }))) await sleep(20);
      check("once", answer, (sum) => sum === round, key, round);
      acknowledged.set(key, round);
      if (key !== chain[0]) readWithToken(key - 1, round, answer);
    }
    await sleep(30);
  }
}

async function read() {
  const chain = pick(chains), keys = [...chain, chain[1] + TWIN], atomic = chains.indexOf(chain) % 4 === 2;
  const inOrder = ([a, b, c, twin]) => a >= b && b >= c && c >= a - 1 && (atomic ? twin === b : twin <= b);
  call("read/page/of", keys).then((page) => check("order", page, inOrder, keys));
  const key = pick(keys.slice(1)), least = acknowledged.get(atomic ? key % TWIN : key) ?? 0;
  call("read/kv/get", key, { "Stillframe-Consistency": "fresh" }).then((got) => check("fresh", got, (sum) => sum >= least, key, least));
  const seen = await call("read/kv/get", key);
  if (seen) await readWithToken(chain[0], seen.result, seen);
}

setInterval(read, 15);
await Promise.all(chains.map(write));
console.log(JSON.stringify(checked));
process.exit();
