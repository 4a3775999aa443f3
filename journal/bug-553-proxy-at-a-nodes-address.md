# Bug 553: a proxy at a node's own address is taken for the node

This is open. The manual says how to set such a proxy up.

- **Found by** the tester of [settling](settling-refusals.md) (a model).
- **How it shows.** A proxy listens at the address that a node has in `cluster.toml`, passes on `Keep-Alive`, and resends an update to that node. The client
  reports that refusal without settling it, though the first try ran. HAProxy passes the header on by default, and nginx does not. Beyond loopback, the
  proxy also needs a certificate for the node's name.
- **Cause.** The reply is byte for byte a direct one.
- **Options.** Settling every refusal would close it, but a group with no leader could then never say `unavailable`, and each refusal would cost a block.
  A node could name the port that the request came from, but Java's `HttpClient` does not tell a caller its own.
- **Test.** `proxy-at-a-nodes-address` shows it. With `CONTROL=1` the proxy drops the header, and it passes.
