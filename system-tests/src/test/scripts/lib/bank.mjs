// The clients of bank.sh. They run until SIGUSR2, and exit with 1 at the first wrong answer.
import { setTimeout as sleep } from "node:timers/promises";

const [port, nodes, accounts, writers] = process.argv.slice(2, 6).map(Number);
const adminKey = process.argv[6];
const RETRIED = ["unreached", "unavailable", "deadline", "overloaded", "outcome_unknown"];
const PATIENCE_MS = 90_000;
const FRESH = { "Stillframe-Consistency": "fresh" };

const below = (n) => Math.floor(Math.random() * n);
const counts = {};
const count = (what) => (counts[what] = (counts[what] ?? 0) + 1);
const truth = Array.from({ length: accounts }, () => ({ balance: 0, lines: 0, bumps: 0 }));
const turns = new Set();
const acknowledged = new Map();
let lastId = 0;
let running = true;
process.on("SIGUSR2", () => (running = false));

function check(right, ...what) {
  if (right) return;
  console.log("WRONG", new Date().toISOString(), JSON.stringify(what), JSON.stringify(counts));
  process.exit(1);
}

async function request(path, body, headers) {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(50)) {
    const options = { method: body === undefined ? "GET" : "POST", body: JSON.stringify(body), headers, signal: AbortSignal.timeout(7000) };
    const answer = await fetch(`http://127.0.0.1:${port + below(nodes)}/v1/${path}`, options)
      .then((reply) => reply.json())
      .catch(() => ({ error: { code: "unreached" } }));
    count(answer.error?.code ?? path.split("?")[0].split("/").at(-1));
    if (!RETRIED.includes(answer.error?.code)) return answer;
    check(Date.now() < end, "never served", path, body, answer);
    headers = { ...headers, "Stillframe-Deadline-Ms": 5000 };
  }
}

async function call(path, body, headers) {
  const answer = await request(path, body, headers);
  check(!answer.error, path, body, answer);
  return answer;
}

// Some first tries have so little time that they end while their rows are on the way.
const update = (path, body) =>
  call(`update/${path}`, body, { "Idempotency-Key": ++lastId, "Stillframe-Deadline-Ms": below(4) ? 5000 : 5 + below(100) });

// A counter's values are each given once, and none is below one that was acknowledged before the call was sent.
function turnOf(counter) {
  const floor = acknowledged.get(counter) ?? 0;
  return (value) => {
    check(value > floor && !turns.has(`${counter} ${value}`), "a lost write", counter, value, floor);
    turns.add(`${counter} ${value}`);
    acknowledged.set(counter, Math.max(value, acknowledged.get(counter) ?? 0));
  };
}

function book(from, to, amount) {
  truth[from].balance -= amount;
  truth[to].balance += amount;
  truth[from].lines++;
  truth[to].lines++;
}

async function write() {
  const from = below(accounts);
  const to = (from + 1 + below(accounts - 1)) % accounts;
  const transfer = { from, to, id: ++lastId, amount: 1 + below(1000) };
  const kind = below(10);
  if (kind < 4) {
    const sides = [turnOf(`lines ${from}`), turnOf(`lines ${to}`)];
    const { result, token } = await update("accounts/transfer", transfer);
    sides.forEach((side, i) => side(Number(result[i])));
    book(from, to, transfer.amount);
    const headers = below(2) ? FRESH : { "Stillframe-Token": token };
    const seen = await call("read/accounts/get", to, headers);
    check(Number(seen.result.lines) >= Number(result[1]), "a stale read", headers, result, seen);
  } else if (kind === 4) {
    await update("accounts/mail", transfer);
    book(to, from, transfer.amount);
  } else if (kind === 5) {
    turnOf(`bumps ${from}`)(Number((await update("accounts/bump", from)).result));
    truth[from].bumps++;
  } else if (kind < 8) {
    await update("accounts/leave", { self: from % 4, other: (from % 4) ^ 1 });
    await update("accounts/arrive", from % 4);
  } else {
    turnOf("jobs")(Number((await update(below(3) ? "accounts/work" : "jobs/next", from)).result));
  }
}

async function audit() {
  const answer = await call("read/jobs/audit", accounts, below(3) ? {} : FRESH);
  const { total, torn, away } = answer.result;
  check(Number(total) === 0 && Number(torn) === 0, "a torn frame", answer);
  check((away & (away >> 1) & 5) === 0, "write skew", answer);
  await sleep(20);
}

// Reads the table whole, and follows it for a while.
async function follow() {
  const get = (query) => request(`tables/accounts/accounts/${query}`, undefined, { Authorization: `Bearer ${adminKey}` });
  const copy = new Map();
  let token;
  for (let query = "rows", left = below(40); left >= 0 && running; ) {
    const answer = await get(query);
    if (answer.error?.code === "bad_token") return;
    check(!answer.error, query, answer);
    for (const row of answer.rows ?? answer.changes) {
      check(Number(row.value.lines) >= Number(copy.get(row.key)?.lines ?? 0), "a follower's row went back", copy.get(row.key), row);
      copy.set(row.key, row.value);
    }
    token = encodeURIComponent(answer.token);
    query = answer.next ? `rows?token=${token}&page=${encodeURIComponent(answer.next)}` : `changes?token=${token}`;
    if (!answer.next) {
      check([...copy.values()].reduce((sum, row) => sum + Number(row.balance), 0) === 0, "a follower's copy is torn", answer);
      left--;
      await sleep(50);
    }
  }
}

async function repeat(step) {
  while (running) await step();
}
await Promise.all([audit, audit, follow, ...Array(writers).fill(write)].map(repeat));

// Messages may still be on their way, and leases must expire.
for (let id = 0, end = Date.now() + 30_000; id < accounts; ) {
  const { result } = await call("read/accounts/get", id, FRESH);
  const leased = (await call("read/accounts/leased", id, FRESH)).result;
  if (!leased && Object.keys(result).every((field) => Number(result[field]) === truth[id][field])) {
    id++;
  } else {
    check(Date.now() < end, "at the end", id, result, truth[id], { leased });
    await sleep(200);
  }
}
check(acknowledged.get("jobs") === counts.work + counts.next, "a job was taken twice", acknowledged.get("jobs"));
console.log(JSON.stringify(counts));
