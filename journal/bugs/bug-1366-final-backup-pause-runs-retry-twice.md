# 1366: A pause in a final backup let a retry run twice

- **Found by** a tester of 0.4.0 (a model). The manual admitted it.
- **How it showed.** `backup --final` was interrupted for longer than `idempotency_ms`. The retry of a deposit that had run got `stopped`, and ran again in the restored cluster.
- **Cause.** A stopped group's blocks still added to its running time, by which keys are forgotten.
- **Fix.** A stopped group's running time stands still, so it forgets nothing, and its keys have the rest of their time in the restored cluster.
- **Test.** `FinalStopTest.aStoppedGroupForgetsNoKey` was seen to fail without the fix, and to pass with it.
- **Cost.** Its bars do not expire either. So it settles calls only until half the room for keys is full, and later refusals through a proxy stay `outcome_unknown`.
