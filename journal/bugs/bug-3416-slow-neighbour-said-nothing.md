# 3416: An idle group served on old volumes, beside a slow neighbour

A tester of the fixes of old disks (a model) showed it with `idle-group-serves-beside-slow-neighbour`.

## How it showed

As in [bug 3402](bug-3402-idle-groups-on-old-volumes.md), but one replica of the busy group took 15 s to start. Its idle neighbour took an update, which was lost when the latest volumes came back.

## Cause

Only a candidate that all its replicas backed sent a doubt, and a neighbour that was silent for 5 s counted as sound.

## Fix

[A silent neighbour is awaited.](../old-volumes.md) One that lacks only a minority of its replicas asks its witnesses all the same, and tells the others if it lacks nothing.

## Test

`OldVolumesTest.soItDoesWhileSomeOfThatNeighboursReplicasCannotStart` and `soItDoesUntilANeighbourWithANodeOfItsOwnHasStarted`.

## Cost

After a restart, a group waits for each neighbour that has no majority.
