// An issuer of tokens on loopback, which shares no code with the nodes, and calls that bear its tokens.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

const PORT = Number(process.env.PORT);
const PORTS = [...fs.readFileSync(`${process.env.STILLFRAME_CLUSTER}/cluster.toml`, "utf8").matchAll(/^http_port = (\d+)/gm)].map((found) => found[1]);
const NODES = [...PORTS.keys()];
const SHOP = "https://shop.example";
const JWKS = `http://127.0.0.1:${PORT + 29}/jwks`;
const PROGRAM = fs.readFileSync(`${process.env.STILLFRAME_CLUSTER}/client.key`, "utf8").trim();
const urlOf = (node) => `${process.env.TLS ? "https" : "http"}://127.0.0.1:${PORTS[node]}`;

function signingKey(kid, alg = "RS256") {
  const pair = alg === "ES256" ? crypto.generateKeyPairSync("ec", { namedCurve: "P-256" }) : crypto.generateKeyPairSync("rsa", { modulusLength: 2048 });
  return { kid, alg, secret: pair.privateKey, jwk: { ...pair.publicKey.export({ format: "jwk" }), kid, alg, use: "sig" } };
}

const part = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
const inSeconds = (seconds) => Math.floor(Date.now() / 1000) + seconds;

function sign(key, sub, claims = {}) {
  const text = `${part({ alg: key.alg, kid: key.kid, typ: "at+jwt" })}.${part({ iss: "id", aud: "shop", sub, exp: inSeconds(600), ...claims })}`;
  return `${text}.${crypto.sign("sha256", Buffer.from(text), { key: key.secret, dsaEncoding: "ieee-p1363" }).toString("base64url")}`;
}

// While it hangs, it takes requests and answers none. A `fault` answers in its place.
const issuer = { keys: [], hangs: false, fault: null, fetches: 0 };
http
  .createServer((request, response) => {
    issuer.fetches++;
    request.socket.unref();
    if (issuer.fault) issuer.fault(response);
    else if (!issuer.hangs) response.end(JSON.stringify({ keys: issuer.keys.map((key) => key.jwk) }));
  })
  .listen(PORT + 29, "127.0.0.1")
  .unref();

const sf = (...words) =>
  new Promise((done) => execFile(`${process.env.ROOT}/stillframe`, words, (error, out, err) => done({ ok: !error, out: out.trim(), text: out + err })));

async function addKey(name, ...options) {
  const added = await sf("key", "add", name, ...options);
  assert(added.ok, added.text);
}
const OF_ISSUER = ["--issuer", "id", "--audience", "shop", "--jwks", JWKS];

const send = (token, path, { node = NODES.at(-1), headers = {}, method = "POST", body = "{}", signal } = {}) =>
  fetch(`${urlOf(node)}/${path}`, { method, signal, headers: { ...(token && { authorization: `Bearer ${token}` }), ...headers }, body: method === "POST" ? body : undefined });

async function call(token, path, options) {
  const reply = await send(token, path, options);
  return { status: reply.status, headers: reply.headers, ...(await reply.json()) };
}

async function eventually(what, holds, seconds = 20) {
  for (const end = Date.now() + 1000 * seconds; !(await holds()); await sleep(100)) assert(Date.now() < end, `in ${seconds} s, this did not come true: ${what}`);
}
