# 1443: `torn` missed the updates of a shard that moved in the lost time

Found by a tester of 0.4.0 (a model).

## How it showed

Ten of ten transfers were half done, and `torn` succeeded with "Rows to check: 0".

## Cause

It knows only rows that were lent. The transfers ran within one group, and then one of their shards left it.

## Fix

`LoanHistory` also notes which shards moved to or from each group. `torn` names those of the lost time, and fails.

## Test

`AtomicUpdateTest.theyCannotNameTheRowsOfAShardThatLeftInTheLostTime` failed without the fix, and passes with it. The script is
`torn-misses-moved-shard`.

## Cost

It keeps only a shard's first and last move for each group, so it also names a shard that moved both before and after the lost
time.
