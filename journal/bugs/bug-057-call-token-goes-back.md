# Bug 57: `call` moved its token backward

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** After a repeat under an idempotency key, a read at a trailing node answered 1 where the call before had made it 2.
- **Cause.** A repeat got its first token, though it had sent a later one, and `call` kept whichever token came last.
- **Fix.** The token of an update is never older than the one that was sent, so plain HTTP clients are safe too. Its `frame` and `heights`
  stay those of the first reply. `call` keeps the later token, under a lock, which also ends the race of two calls that row 127 suspected.
- **Test.** `CallCommandTest.aRepeatGetsTheFirstReplyButNoTokenOlderThanItSent` and `TokenFileTest`. Both failed without the fix. The
  script is `call-token-goes-back`.
- **Cost.** One lock file in the folder of the cluster.
