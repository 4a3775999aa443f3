# Bug 185: a sole replica's old disk served alone, though its file named its peers

Found by the tester of the fixes to starts and votes (a model).

## How it showed

A group grew from 1 to 3. Its first host came back with a disk from before, beside the unfinished file that `replicas 3` had
said to copy. With its peers down, it acknowledged the sixth add with 2.

## Cause

The fix of [bug 47](bug-047-unfinished-file.md) kept a node to its stored roster beside any unfinished file, and so dropped
the peers that it should have asked.

## Fix

`RosterFile.heldBack` never holds back an epoch with more replicas. An old disk also goes on to the epoch that the command
began from ([bug 187](bug-187-empty-disk-admits-unstarted-group.md)).

## Test

`HeldBackEpochTest.aSoleReplicasOldDiskWaitsForThePeersThatItsFileNames`, seen to fail without the fix.

## Scripts

`old-disk-unfinished-file` passed, and went when groups of one [stopped growing in place](../final-backup.md). `old-disk-one-replica` starts such a disk beside the present file.

## Cost

A sole replica that restarts beside that file waits for its new peers, as it did before the fix of bug 47.
