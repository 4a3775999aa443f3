# Bug 211: a split parted timers from the rows with their ids, if the tables were declared later

Found by the tester of the second fixes (a model).

## How it showed

The program of bug 179 set 40 timers, declared its tables, and was split. `cancel` missed 6, and they ran.

## Cause

`TimerCheck` judged a timer by the version that runs: by its declarations, and by whether it calls `cancel` (bug 16). But where a
timer's id lies was decided by the version that set it.

## Fix

A timer records whether it is loose: its setter's code keeps timers' ids, and either the update had no shard key or a table was
undeclared. A split is refused while one waits, whatever version runs. A timer from before `stillframe upgrade` records nothing, so
the running version is asked whether it keeps ids or cancels.

## Test

`LooseTimersTest.oneFromBeforeItsTableWasDeclaredIsWaitedFor` and `oneWithNoShardKeyIsWaitedForThoughOnlyALaterVersionMightCancelIt`,
both seen to fail without the fix. `butNotIfItsIdWasDropped` shows what is still split.

## Scripts

`declared-split-parts-timers` passes by the refusal. Its control passes, and so do `split-parts-batch-timers`, `reshard-timer-order` and
`merge-strands-timers`.

## Cost

One more byte in a timer that has a shard key. Such a service is split only once those timers have run or been set again. Every split
reads all the service's timers.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
`ApiCalls` says for a whole jar whether it uses timers' ids, and `LooseTimersTest` and `per-shard-ids-part-timers` test that.
