# Bug 242: a proxy's list of tries was ignored

- **Found by** the tester of the fixes to proxies (a model). The fix of bug 56 had left it.
- **How it showed.** Behind an HAProxy that resent and sent `Stillframe-Tries: 502, 401`, four committed updates failed as `unauthorized`.
- **Cause.** The clients read that header only once they had guessed at a proxy, and HAProxy with `option httpclose` looked like a node.
- **Fix.** The header then counted by itself. No client reads it now, since each [settles](../settling-refusals.md) every refusal that comes through a proxy.
- **Test.** `ResendingGatewayTest` and `gateway.test.ts`, which failed without the fix. The finder's script passes. It needs HAProxy, and is not in the project.
- **Cost.** None.
