# Bug 640: two connections on two machines had equal ends

[Tickets](../tickets.md) have since replaced this rule, and closed what it left.

- **Found by** the second reader of [bug 553](bug-553-proxy-at-a-nodes-address.md) (a model). No release had it.
- **How it showed.** A client called a sidecar at `127.0.0.1:7000` on its own machine. A sidecar on the node's machine called the node at `127.0.0.1:7000`, passed on
  `Keep-Alive`, and sent an update twice. When both connections had the same source port, both clients reported the second try's refusal, though the first had run.
  The script chooses that port. Linux picks among about 14,000, so it would also happen by chance.
- **Cause.** Two ends name a connection only within one network. Loopback and private addresses repeat.
- **The rule now.** A refusal also names the node's URL, and a client settles unless both the ends and that URL are its own.

| Option | Result |
|---|---|
| Name no ends on loopback | Two container networks can have the same private addresses too |
| Bind the refusal to the TLS session | Not built. It would be exact, but a cluster on loopback has no TLS |
| **Name the URL as well** | Chosen. A client that knows a node by another name settles, which is safe |

**Tests.** `two-sidecars-with-equal-ends` failed before for both clients, and passed with different ports. `ResendingGatewayTest` and `gateway.test.ts` have the case too.
