# Bug 162: a full node closed connections in use, and kept idle ones

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** 126 connections that had just been used were closed, while 450 idle ones stayed.
- **Cause.** It made room on the lane with most connections, and connections in use gather on few lanes.
- **Fix.** It makes room on the lane whose connection has been idle longest.
- **Test.** `MovingConnectionsTest.aFullNodeClosesTheLongestIdleConnectionsThoughAnotherServerHasMore`, which failed without the fix. The
  script is `limit-closes-busy-connections`.
- **Cost.** Each lane finds its quietest connection once a second.
