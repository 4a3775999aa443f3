# Bug 16: a merge stranded timers, and a split reordered them

Found by an earlier tester (a model).

## How it showed

After a merge, timers for the shards that had gone never ran. After a split, a key's later timer ran before its earlier one.

## Cause

A timer kept the shard that its argument had picked when it was set.

## Fix

`Addressee` picks the shard when the timer is sent, and `DueTimers` keeps the order for each. A timer records its setter's shard
key, and `TimerJob` takes it to that key's new shard.

That left one case. A timer from an update with no shard key, or from before the upgrade, has no owner. A split could take the row
with its id to another shard, where `cancel` returned false while the timer went on to run. `TimerCheck` now refuses to split a
service that can call `cancel` while it has such a timer, also one that is set during the copy. It reads the timers on a worker, a
page at a time, and replaces a search that held up to 20,000 on the replica's thread.

A timer from before `stillframe upgrade` does not say whether its setter kept its id, and the running version was asked in its place. With
a version that had no use for ids, a split went ahead, and the next one's `cancel` found 21 of 40 timers. Now the running version is
trusted only if the application has had no other.

## Test

`TimerBacklogTest.dueTimersGoThroughSplitsAndMergesOfBothEndsInOrder` was seen to fail with `Addressee` keeping a merged shard,
and the scenarios of the planted bugs "A resharding's timer runs in the old shard" and "A timer cannot be cancelled until it is
sorted" with those. All three tests of `OwnerlessTimersTest` were seen to fail without the new refusal. So was
`OldTimersTest.orForAllIfAnotherVersionMayHaveKeptTheirIds` without the last.

## Scripts

`merge-strands-timers` and `reshard-timer-order` cannot be set up, since their tables declare nothing (bugs 5 and 179). Their
replacements in `system-tests/src/test/scripts/` add `.shardedByKey()` and nothing else. Those pass, with the resharding done. They have
no control. `split-parts-old-timers` passes by the refusal, also with `CONTROL=1`.

## Cost

A service that cancels timers is split only once its ownerless ones have run. [Bug 211](bug-211-declared-split-parts-timers.md) adds those
that only another version would cancel. Nearly every service is split only once its timers from before the upgrade have run or been cancelled.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
`ApiCalls` says for a whole jar whether it uses timers' ids, and `LooseTimersTest` and `per-shard-ids-part-timers` test that.
