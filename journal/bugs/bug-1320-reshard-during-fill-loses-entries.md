# 1320: A resharding during a fill left rows out of the index for good

Found by a tester of 0.4.0 (a model).

## How it showed

A service of 200,000 rows was split while five indexes filled. The unique one then counted as whole, but lacked up to 2,048 rows,
and one of their keys was given again.

## Cause

About ten jobs each decided whether a shard may change. The fill knew of moves, but not of a resharding's freeze. So it wrote
entries to the old tables after their last copy, and the new shards inherited its advanced place.

## Fix

`WriteGate` now says who may change a shard, for pauses, freezes, the final stop and loans. The jobs ask it, and `BlockBuilder`
asserts it for every update, and for each row that expiry or an erasure writes. [Bug 1324](bug-1324-damaged-index-is-mended.md)
mends the damage.

## Test

`FillingIndexTest.aSplitLosesNoEntry` was seen to fail without the fix, and to pass with it.

## Cost

A fill pauses while a resharding holds the shard's updates. While a group has rows lent, each update's rows are compared with the
loans a second time.
