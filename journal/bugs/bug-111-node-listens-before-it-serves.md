# Bug 111: behind nginx, a rolling restart failed calls

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** With deadlines of 400 or 500 ms, a few calls in 3,000 failed as `unavailable`, such as "g0-r0 trails its group".
- **Cause.** A node opened its HTTP port before it had links or code, and the proxy sent it calls at once.
- **Fix.** The port stays shut until the node is ready, so the proxy takes the call elsewhere (`Opening`). The operator needs that port too, so
  it opens after 6 s at the latest. If the node has heard no peer, it opens after 2 s, or at once if its group has no other replica, or one is down.
- **Test.** `StartingPortTest`, which failed without the fix. `nginx-restart-fails-calls` passes.
- **What remains.** A node that needs over 6 s to catch up still takes calls before it is ready, unless the proxy checks `/v1/ready`.
- **Cost.** For up to 6 s, `status` calls a starting node down, and `/v1/health` is refused.

## A slow start, which is still open

The tester of the unscripted remainders (a model) showed it: `nginx-slow-start-fails-calls`, where a node returns to 10 MB of writes behind a slow link.
Adding `proxy_next_upstream error timeout http_503 http_504` to the nginx file was tried on real processes, and 5 of 1,690 calls still failed. nginx resends no POST that
it has passed on, so closing the connection would not help either. `non_idempotent` would run an update with no key twice. Keeping the port shut for as long as the node
catches up would hide it from `status` and from liveness probes, which could then end it before it has caught up. Neither of those was run.
