# Bug 245: a replica that `replicas 1` had left alone took damage for a torn write

Found by the tester of the fixes to moves and shard keys (a model).

## How it showed

After a shrink to one replica, a modelled power cut and damage to the last batch, the replica served without an acknowledged update.

## Cause

The fix of bug 45 decided at the start whether to sync the log's end.

## Fix

Each write asks whether the replica has its group's only vote.

## Test

`LogTest.aReplicaThatHasBecomeAloneKnowsItsLastBatchToo`, seen to fail when the start decides.

## Scripts

`shrunk-power-cut-hides-damage` passes, also with `CONTROL=1`.

## Cost

None.
