# 3436: A rollback removed the callback of a waiting call

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `rollback-removes-callback-of-waiting-call`, the rollback was accepted, the card was charged, and the callback failed as `not_found`. If the whole service went, `drop` later deleted its calls in silence.
- **Cause.** A call is stored as a timer, which a rollback may strand. A rollback that only removed a service read no timers at all.
- **Fix.** Calls are checked strictly, both those that are stored and those made behind the deployment's fence, and also when their service goes. Only a quarantined group is excused, since it can end no call before it has the jar.
- **Test.** `OutsideCallsTest.noRollbackRemovesTheCallbackOfAWaitingOrFailedCall`. It replaces `aDroppedServiceLeavesNoCall`, whose rollback is now refused.
- **Cost.** Such a rollback waits until the calls have ended, or an operator has failed and dropped them.
