# 1460: A scan that ended at zero missed the next shard key's negative keys

Left by the fix of [bug 1383](bug-1383-scan-into-next-shard-key-misses-rows.md), and shown by the script `zero-bound-misses-negative-keys`.

## How it showed

A routed scan from `(n, 0)` to `(n + 1, 0)` gave 4 of 7 rows, with no error, when `n + 1` had negative keys in another shard.

## Cause

Zero counted as the start of a number, since 0.4.0's manual promises that range. Nothing checked that no key lay below it.

## Fix

Such a scan calls a hidden read, `GapRead`, in the next key's shard, and fails as `wrong shard` if a row lies there. It is an
ordinary call, so it has the scan's frame, is in its proof, and is recorded in an update's block. No call is made if the bound is
the least value, if both keys share a shard, or if a forward scan has reached its limit. Proofs of 0.4.0 keep their rules.

| Other option | Against it |
|---|---|
| Always refuse the range | It was built, and failed every program that follows 0.4.0's manual |
| Have the first negative key mark its table in every group | It needs a round across all groups before that write, and a sweep of old data. It was not built |

## Test

`WholeScansTest.aZeroBoundHidesNoNegativeKeyOfTheNextShardKey` failed without the fix, and passes with it. It covers reads, backward
scans, updates, atomic updates, and a gap that lies in the calling update's own shard.

## Cost

A program with no negative keys gets the same rows. But each such scan is now one more call, which counts against `sub_reads` and
`call_depth`, and needs the next key's group. The least value as the bound, or `scanPrefix`, avoids that.
