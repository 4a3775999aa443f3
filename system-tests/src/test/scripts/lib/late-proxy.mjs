// late-proxy.mjs PORT NODE_PORT [HEADER]: a proxy that passes on every header but that one, and sends each update twice. The second try has a bad token, so
// it is refused. With an odd argument the first try goes before it. With an even one it is held until GET /release.
import http from "node:http";
import { buffer } from "node:stream/consumers";

const [port, nodePort] = process.argv.slice(2).map(Number);
const held = [];

function send({ url, method }, headers, body) {
  return new Promise((resolve, reject) =>
    http
      .request({ host: "127.0.0.1", port: nodePort, path: url, method, headers }, async (reply) => resolve([reply, await buffer(reply)]))
      .on("error", reject)
      .end(body),
  );
}

http
  .createServer(async (request, response) => {
    const body = await buffer(request);
    if (request.url === "/release") {
      const replies = await Promise.all(held.splice(0).map((late) => late()));
      response.end(replies.map(([reply]) => reply.statusCode).join(" "));
      return;
    }
    let headers = request.headers;
    if (request.url.startsWith("/v1/update/")) {
      const first = () => send(request, request.headers, body);
      Number(body) % 2 === 1 ? await first() : held.push(first);
      headers = { ...headers, "stillframe-token": "bad" };
    }
    const [reply, text] = await send(request, headers, body);
    delete reply.headers[process.argv[4]];
    response.writeHead(reply.statusCode, reply.headers).end(text);
  })
  .listen(port, "127.0.0.1");
