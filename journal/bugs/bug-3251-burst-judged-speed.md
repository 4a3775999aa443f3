# 3251: A test's set-up judged speed

- **Found by** runs of the tests on busy cores, three times.
- **How it showed.** `SecuredClusterTest.aSharedConnectionOutlivesNoKey` failed with `deadline: no answer in 1000 ms`.
- **Cause.** It sends bursts of 128 handshakes, only so that the client begins to share a connection, and allowed those calls no failure but `overloaded`. On starved cores some are late.
- **Fix.** The bursts may also end in `deadline`. What the test is about is unchanged: a read succeeds on the shared connection, and is refused once the key is revoked.
