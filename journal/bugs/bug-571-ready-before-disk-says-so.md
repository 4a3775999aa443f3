# Bug 571: a group went apart though only one disk was damaged at a time

Found by seed 9500823 of release 0.3.0, and traced by a tester (a model).

## How it showed

A replica with a replaced disk showed as ready. The power then failed, and another replica came back with a damaged disk. Nothing was lost, but the group
went apart as after a lost majority, and refused the tokens of that time.

## Cause

The replica counted as caught up before the write that takes the mark of damage off its disk. On a slow disk that left hundreds of milliseconds in which a
restart made it blank again. The election then saw two blank disks of three.

## Fix

A replica serves and shows as ready only once that write is synced (`Raft.joined`). Its vote counts as early as before.

## Test

`ReturningReplicaTest.onceAWipedReplicaHasJoinedAnotherDiskMayBeLostInAPowerCut`, seen to fail before.

## Cost

A replica with a new disk is ready one sync later.
