// Fills a cluster on which `permissions` is deployed, and times its three reads with the TypeScript client. Every answer is checked.
//
//   ./stillframe deploy permissions --cluster DIR
//   (cd clients/typescript && npm ci && npm run build)
//   node examples/permissions/time.mjs http://127.0.0.1:7000 [SECONDS]
//
// A file lies three folders deep, and each folder is open to a department of four teams of 500. So a check that finds nobody makes 19 calls,
// a list of members scans 500 rows, and a file has 16 KiB. FILL=no times a cluster that is filled already.
import { StillframeClient } from "../../clients/typescript/dist/src/index.js";

const [url, seconds = 10] = process.argv.slice(2);
const [FILES, DEPARTMENTS, TEAM] = [2_000, 50, 500];
const client = new StillframeClient({ nodes: [url] });
const range = (length) => Array.from({ length }, (_, i) => i);
const any = (bound) => Math.floor(Math.random() * bound);
const userOf = (number) => `user:person-${number}@example.com`;
const textOf = (file) => `File ${file} says "hello".\n`.padEnd(16 << 10, "And so it goes on, line after line.\n");
const foldersOf = (file) => [1_000 + (file % 400), 100 + (file % 40), file % 4];

function* grants() {
  for (const file of range(FILES)) {
    const sets = [`file:f${file}#viewer`, ...foldersOf(file).map((folder) => `folder:d${folder}#viewer`)];
    for (const [i, folder] of foldersOf(file).entries()) {
      yield { set: sets[i], subject: sets[i + 1] };
      yield { set: sets[i + 1], subject: `department:p${folder % DEPARTMENTS}#member` };
    }
  }
  for (const team of range(4 * DEPARTMENTS)) {
    yield { set: `department:p${team >> 2}#member`, subject: `team:t${team}#member` };
    yield* range(TEAM).map((i) => ({ set: `team:t${team}#member`, subject: userOf(team * TEAM + i) }));
  }
}

const reads = {
  async check() {
    const [file, department] = [any(FILES), any(DEPARTMENTS)];
    const user = userOf(department * 4 * TEAM + any(4 * TEAM));
    const { result } = await client.read("relations", "check", { set: `file:f${file}#viewer`, user });
    return result === foldersOf(file).some((folder) => folder % DEPARTMENTS === department);
  },
  async members() {
    const team = any(4 * DEPARTMENTS);
    const { result } = await client.read("relations", "members", `team:t${team}#member`);
    return `${result}` === `${range(TEAM).map((i) => userOf(team * TEAM + i)).sort()}`;
  },
  async open() {
    const file = any(FILES);
    const { result } = await client.read("files", "open", { name: `f${file}`, user: userOf((file % 4) * 4 * TEAM + any(4 * TEAM)) });
    return result === textOf(file);
  },
};

if (process.env.FILL !== "no") {
  await client.load("relations", "load", grants());
  await client.load("files", "load", range(FILES).map((file) => ({ name: `f${file}`, text: textOf(file) })));
}
for (const [name, read] of Object.entries(reads)) {
  const end = performance.now() + 1_000 * seconds;
  let count = 0;
  await Promise.all(
    range(32).map(async () => {
      for (; performance.now() < end; count++) {
        if (!(await read())) {
          throw new Error(`${name} gave a wrong answer`);
        }
      }
    }),
  );
  console.log(`${name}: ${Math.round(count / seconds)} a second`);
}
client.close();
