# Bug 414: a call that was settled as not run could run after a merge

- **Found by** seed 43001774 of the simulator, before any release had [settling](../settling-refusals.md).
- **How it showed.** A call was settled without its body while one group was down, which barred it in only some shards and ended in a failure.
  A second settle request, with the body, found that bar in the call's shard, added none, and said that the call had not run. The service was
  then merged, and a late try ran. The client had by then repeated the update under another key.
- **Cause.** A merge drops the bars that are meant for every shard, since the heir has its own. That holds only once such a settlement has succeeded.
- **Fix.** A bar of one kind never stands in for one of the other. Each settlement that says "not run" has all the bars of its own kind.
- **Test.** `SettlementTest.aBarThatReachedOnlySomeShardsDoesNotStandInForTheCallsOwn`, which failed before.
