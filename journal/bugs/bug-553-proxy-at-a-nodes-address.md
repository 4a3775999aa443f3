# Bug 553: a proxy at a node's own address was taken for the node

[Tickets](../tickets.md) have since replaced this rule, and closed what it left.

- **Found by** the tester of [settling](../settling-refusals.md) (a model).
- **How it showed.** A proxy listened at the address that a node has in `cluster.toml`, passed on `Keep-Alive`, and resent an update to that node. The client
  reported that refusal without settling it, though the first try ran. HAProxy passes the header on by default.
- **Cause.** A refusal named the node's URL, which says nothing of the way that the request came.
- **The rule now.** A refusal names both ends of the TCP connection that the node took the request from. A client settles unless those are the ends of its own.
  A proxy that sends a request twice has ended the client's connection and made another, so the ends differ within one network. The refusal
  [also names the node's URL](bug-640-equal-ends-on-two-machines.md), which must be the one that the client called.

| Option | Result |
|---|---|
| Settle every refusal | A group with no leader could never say `unavailable`, and each refusal under overload would cost a row |
| A node remembers the tries that it has seen | It forgets them in a restart |
| Name only the client's end | It would spare clients behind a published port a settling. But one host can use a port for two connections at once |
| **Name both ends** | Chosen. Address translation now counts as a proxy, which is safe |

The JDK's `HttpClient` does not tell a connection's ends, so the Java client now has its own sockets, with Apache HttpCore for the protocol. That also took
away the gate on a request's body and the renewal of whole pools, which both worked around that client.

**What no client can tell.** A proxy could forge the client's address and port towards the node, answer from the node's, hold a certificate for the node's
name, and pass on a header that HTTP tells it to drop. It then is that node to every client, and could as well invent answers. That is outside the promises.

**A second reader's verdict** (a model's). Such a proxy cannot be told from the node by any header, so it is fair to exclude it, and [the manual](../../docs/containers.md#behind-a-proxy) must say so.
But it need not be hostile, since a transparent proxy may be set to keep the client's address and port. Nor is forging needed for equal ends: that was
[bug 640](bug-640-equal-ends-on-two-machines.md). What remains needs all of these: the client reaches a proxy by the node's own URL, with a certificate for it if the cluster has TLS;
every proxy passes on `Keep-Alive`; and the first and last connections have equal ends, by design or by chance. Dropping that header is the remedy.

**Tests.** `proxy-at-a-nodes-address` (TypeScript) and `sidecar-resends-to-java-client` both failed before.
