# Bug 68: the test kit dropped a rejection's token

- **Found by** the tester of writing and changing an application (a model), on 0.2.0.
- **How it showed.** A client that was told "taken" then read, at a lagging replica, that the seat was free.
- **Cause.** `TestClient` kept the token of answers only.
- **Fix.** It keeps that of a failure too.
- **Test.** `TestClusterTest.aRejectionsTokenIsKeptToo`, which failed without the fix. The script is `testkit-drops-token`.
- **Cost.** None.
