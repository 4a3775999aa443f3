# Bug 186: `replace` carried out a shrink that was held back

Found by the tester of the fixes to starts and votes (a model).

## How it showed

A machine was lost as `replicas 2` began, so the command waited. `replace` of that machine then stopped the group, which had 2 of
its 3 replicas.

## Cause

`replace` announced the file's epoch, in which one of the two had no vote. This was left of [bug 39](bug-039-resumed-shrink.md).

## Fix

While no node has the file's epoch, `replace` announces the successor under the one before, which the file now records
([bug 187](bug-187-empty-disk-admits-unstarted-group.md)). It fences the old machine under both. The successor starts under the
earlier one too. `replicas` now also checks the voters again just before it announces a vote that is added.

## Test

`HeldBackEpochTest.neitherAReplacementNorItsSuccessorTakesAVoteAway` and `aReplicaThatHasJustBeenLostGetsNoVote`, each seen to fail
without its part.

## Scripts

`HeldBackEpochTest.neitherAReplacementNorItsSuccessorTakesAVoteAway`. Since [the controller](../controller.md), no file has a change of votes before the nodes do.

## Cost

The fence may need one replica more while a change of votes waits. To undo such a change still takes the lost machine's successor.
