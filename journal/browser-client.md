# The TypeScript client in browsers, and watches in both clients

The client needed `node:http`, so no page could use it.

## One package, two transports

| Option | Verdict |
|---|---|
| `fetch` everywhere | Node programs would lose their private authority, their tickets, and the knowledge that a request never left |
| A second package | Retries, tokens and settling would be published twice |
| Two entry points that give one `Client` its `Transport` | Chosen. `exports` picks one, and the browser's has only relative imports, so it loads with no bundler |

A browser may send a request twice, and hides whether it left. So `FetchTransport` counts every lost request as sent, and every
refusal as a proxy's, which the existing rules then settle. `tsconfig.browser.json` compiles that entry without Node's types.

A user's token is renewed inside one attempt, which keeps the doubt of the refused request. A client refuses a token of another
subject than its first, because idempotency keys are each user's own: a retry as somebody else would run twice.

## Watches

- **A step is a whole state, not an event.** A client holds only the latest, so a slow loop costs no memory, and staleness is a field that a
  page cannot forget to clear. An exception for a missed heartbeat would have ended the loop that should resume.
- **No watch goes back.** Each stream begins at the client's newest token. An event of an older frame ends its stream unseen. Events are
  not held back for the client's later calls, since a client that reads all the time would then starve its watches.
- **A watch's tokens count as observed**, as a follower's do. A stream has not checked updates made since it began, so its token must not
  hide their loss.
- **TypeScript shares a connection by itself.** A browser has six to one address, so the sixth watch would have stopped all calls. The
  price is that a watch that comes or goes has the others' answers sent again, which the client drops. A node refuses a whole request for one wrong
  read, so the client then tries each watch alone, the newest first. Java has no such limit, and shares only what `watchAll` is given.
- **Java reads on a thread of its own.** On the caller's thread, a slow loop would find old events in the socket's buffer, and take them for fresh.

The demo's shop speaks the protocol itself, in 40 lines. With the client it would need Node.js to build, or a compiled copy in the repository.

`WatchTest` and `watch.test.ts` hold these rules. The scripts `watchers-outlive-readers` and `shop-outlives-reader` try them on real processes, with Chromium.
