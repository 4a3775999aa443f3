# Bug 163: the idle limit closed a connection whose update was running

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** A connection that was reused after ten minutes was closed with no reply, and its update committed.
- **Cause.** Only a reply ended the idle time.
- **Fix.** So does the start of a request.
- **Test.** `MovingConnectionsTest.aConnectionIsNotIdleOnceARequestHasBegun`, which failed without the fix. The script,
  `idle-limit-cuts-running-call`, takes 11 minutes.
- **Cost.** None.
