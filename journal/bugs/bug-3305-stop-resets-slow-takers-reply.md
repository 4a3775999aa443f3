# 3305: a stopping node destroyed a reply that a slow client was still taking

**Found by** a tester of the server's sockets (a model), with `stopping-node-resets-slow-takers-reply`. A committed update's reply was cut after 576 KB.

**Cause.** Once the kernel had the reply, the connection counted as unused, and was closed. The client's next `WINDOW_UPDATE` got a reset, which destroyed the rest.

**Fix.** A stopping node ends only its own side. In HTTP/2 it then waits for the client's end, within the time of its stop. In HTTP/1.1 it waits until the client's kernel has acknowledged everything, since such a client sends nothing as it reads, and a pool may not notice the end for long.

A node at its limit of connections still closes its quietest one at once, because it needs the descriptor. But a window update now counts as use, so a client that is taking a reply is not the quietest while any is idle.

**Tests.** `Http2ServerTest.aDrainDestroysNoReplyThatASlowClientHasYetToTake`, and `HttpServerTest.aDrainDoesNotWaitForAPoolToNoticeTheEndOfAnIdleConnection`.

**Cost.** A frozen client of HTTP/2 makes a stop last 8 s, even if it is idle.
