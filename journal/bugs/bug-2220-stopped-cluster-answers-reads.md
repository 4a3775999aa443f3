# 2220: A stopped cluster answered reads with outdated rows

## How it showed

After `backup --final` and a restore, a `fresh` read at an old node gave 1 for a counter that had been 2 for three seconds.

## Cause

Only updates looked at the stop. The manual asked the operator to end the old nodes first.

## Fix

The stop is also in the row of deployed versions, which every read has. A client's read or watch that enters a stopped group is refused, plain ones too,
since the group cannot know when its successor began. An update's reads stand: its own group runs, so there is no final backup yet, and a refusal would fail its message for good.
A follower gets the last changes and then `stopped`. `export` takes that to mean that nothing changes.

## Test

`FinalStopTest.p4ReadsAndWatchesAreRefusedAndAFollowerGetsTheLastChangesFirst`, and the export in `FinalBackupTest`.

## Cost

No reads are served between the stop and the start of the restored cluster.
