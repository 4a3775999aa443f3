# Bug 265: a split parted timers from their ids, if the table was `perShard()` when they were set

Found by the tester of recent fixes (a model).

## How it showed

The program of [bug 211](bug-211-declared-split-parts-timers.md), with its table first declared `perShard()`, was split. `cancel` missed 6 of 40
timers, and they ran.

## Cause

A timer counted as safe if every table had some declaration. But a `perShard()` table takes any key's rows.

## Fix

It is safe only if every table has a shard key.

## Test

`LooseTimersTest.oneFromBeforeItsTableWasDeclaredIsWaitedFor` has that case, which was seen to fail without the fix.

## Scripts

`per-shard-ids-part-timers` passes by the refusal, and with `CONTROL=1`.

## Cost

A service that keeps timers' ids and has a `perShard()` table, even an empty one, is split only when no timer of that version waits.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
`ApiCalls` says for a whole jar whether it uses timers' ids, and `LooseTimersTest` and `per-shard-ids-part-timers` test that.
