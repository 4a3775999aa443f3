# Bug 111: behind nginx, a rolling restart failed calls

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** With deadlines of 400 or 500 ms, a few calls in 3,000 failed as `unavailable`, such as "g0-r0 trails its group".
- **Cause.** A node opened its HTTP port before it had links or code, and the proxy sent it calls at once.
- **Fix.** The port stays shut until the node is ready, so the proxy takes the call elsewhere (`Opening`). The operator needs that port too, so
  it opens after 6 s at the latest. If the node has heard no peer, it opens after 2 s, or at once if its group has no other replica, or one is down.
- **Test.** `StartingPortTest`, which failed without the fix. `nginx-restart-fails-calls` passes.
- **What remains.** A node that needs over 6 s to catch up still takes calls before it is ready, unless the proxy checks `/v1/ready`.
- **Cost.** For up to 6 s, `status` calls a starting node down, and `/v1/health` is refused.
