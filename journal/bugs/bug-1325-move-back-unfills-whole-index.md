# 1325: A whole index was filled again after its shard moved back

Found by a tester of 0.4.0 (a model).

## How it showed

A shard moved, an index was added at once, and the shard later moved back. The index then refused its scans for 4 s.

## Cause

An activation began a fill wherever the table had rows, also in the copy that the move had left behind. That fill's row outlasted
the copy.

## Fix

An activation begins fills only in its group's own shards.

## Test

`FillingIndexTest.aShardThatMovesBackBringsItsWholeIndex` was seen to fail without the fix, and to pass with it.

## Cost

None.
