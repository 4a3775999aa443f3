// A payment provider that honours idempotency keys. Arguments: its port, its token, the milliseconds that it takes, and the share of
// requests that it carries out but never answers. GET /report says what it has seen.
import http from "node:http";

const [port, token, delayMs, silent] = process.argv.slice(2);
const keysOf = new Map();
let requests = 0;
http.createServer((request, reply) => {
  let invoice = "";
  request.on("data", (part) => (invoice += part)).on("end", () => {
    if (request.url === "/report") {
      const charges = [...keysOf.values()].reduce((sum, keys) => sum + keys.size, 0);
      return reply.end(JSON.stringify({ requests, invoices: keysOf.size, charges }));
    }
    if (request.headers.authorization !== `Bearer ${token}`) return reply.writeHead(401).end();
    requests++;
    keysOf.set(invoice, (keysOf.get(invoice) ?? new Set()).add(request.headers["idempotency-key"]));
    if (Math.random() >= silent) setTimeout(() => reply.end(`charged ${invoice}`), delayMs);
  });
}).listen({ port: +port, host: "127.0.0.1", backlog: 4096 });
