# 3301: buffers that waited for a stalled client were not counted

**Found by** a tester of the server's threads, buffers and sockets (a model). In `stalled-http2-clients-end-the-node`, 60 clients that took no replies ended a reader. In `keyless-pings-fill-direct-memory`, clients with no key used up its direct memory.

**Cause.** Each turn queued a whole buffer of 31,000 bytes, or with TLS over 1 KiB, though it might hold 17 bytes. The budget counted only replies' bodies, and nothing for pings, settings and resets. A failed allocation outside Netty's events ended the lane's thread, and so the node.

**Fix.**

- Every write passes `HttpConnection.write`, which counts the memory that it pins.
- While earlier bytes wait for the socket, a connection of HTTP/2 goes on filling its last buffer. So a stalled client holds little, and need not be closed.
- A failed allocation closes its connection, and the socket is closed even if no farewell can be written.
- A failed write closes the connection too. Netty does so only for the socket's own failures. If TLS found no buffer for one reply, the next pipelined reply would have been taken for it. That was found by reading.

**Tests.** `Http2ServerTest` has `smallRepliesToAStalledClientPinNoMoreThanIsCounted`, `soDoTheAnswersToItsPings` and `aLackOfBuffersClosesOnlyTheConnectionThatMeetsIt`. `HttpServerTest` has `noReplyFollowsOneThatCouldNotBeEncrypted`.

**Cost.** A write of HTTP/2 now changes the node's shared count of memory about once, which was not measured. The largest reply that a node has room for is 640 KiB smaller.
