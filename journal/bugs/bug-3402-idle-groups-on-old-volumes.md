# 3402: Idle groups served on an old volume

This was the open part of [bug 2480](bug-2480-witnesses-share-the-nodes.md). A tester of lost machines and disks (a model) showed it with `idle-groups-serve-on-old-volume`.

## How it showed

One of two sets of shared nodes started on old volumes. Its busy group waited, and its idle group took an update. When the latest volumes came back, that update was lost.

## Cause

Witnesses store a group's last change, so an idle group's old copy is complete. Each group was judged alone, though the operator replaces volumes.

## Fix

A restarted group also asks its *neighbours*, which share its nodes or hosts. A candidate that has not been cleared by its own witnesses sends a doubt ahead of each answer, and the asker waits until an answer comes without one.
The answers themselves never depend on a doubt, so groups that witness each other cannot wait in a circle.

| Option | Verdict |
|---|---|
| Judge in each process | A node cannot tell its own lag from an old copy. Only a candidate that all voters back can, and it may be on another node |
| Wait for every neighbour without limit | One broken folder would stop a whole set at its next restart, with no sign of an old volume |
| **Wait without limit for one that has doubted, and 5 s for one that is silent** | Chosen, in the belief that only a broken group is silent. That was wrong, and [silence now clears nobody](../old-volumes.md) |

A doubt is written as an answer that release 0.6.0 matches to no question, so this works before `upgrade`.

## Test

`OldVolumesTest.anIdleGroupWaitsWithItsBusyNeighbour` and `soItDoesIfOnlyAReaderKnowsBetter`.

## Cost

After a majority of a set has restarted, its groups wait for the slowest of them, and for that one's witnesses. Each asks all the others once.
