# Bug 179: a split of undeclared tables parted timers from the rows with their ids

Found by the tester of the fixes to changes of shape (a model).

## How it showed

An update with one shard key set timers for 40 others, and stored each id under that other key. After a split, `cancel` missed 6,
and they ran.

## Cause

The first fix of bug 6 let a table be resharded if its code only looks it up by the shard key. But only a declaration keeps an
update from writing other keys' rows, and `TimerCheck` relies on that.

## Fix

That inference is taken out of resharding. Every table must be declared.

## Test

`UnfindableRowsTest.suchATableIsNotReshardedSinceOneKeyMayWriteAnothersRows` was seen to fail before.

## Scripts

`split-parts-batch-timers` passes by the refusal. The two scripts of bug 16 needed the inference, and have replacements that declare.

## Cost

Such programs must declare their tables before a `reshard`. The timers that they set before that are
[bug 211](bug-211-declared-split-parts-timers.md).

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
`ApiCalls` says for a whole jar whether it uses timers' ids, and `LooseTimersTest` and `per-shard-ids-part-timers` test that.
