# Bug 346: after an interrupted `drop` and a lost merge, two groups stayed apart for good

Found by the tester of the fixes to forced elections (a model). The fix of bug 330 caused it.

## How it showed

Two groups lost their majorities, and with them the end of a `drop` and a merge. `status` asked for the drop, which groups that are apart
do not take.

## Cause

No shard may leave a group that has the mark of an unfinished drop. That also stopped the moves that gather a lost merge.

## Fix

Groups that have lost the same merge tell each other their marks, and each takes the others'. A gathering's move begins once its target has
those of its source. So the mark still lies wherever the timers do, and `status` asks for the drop once the groups are back.

A removed table stops a gathering too, but not for good: groups that are apart take its `drop`, and a deployment.
`LostMajorityTest.aLostDropThatStandsInTheWayOfALostMergeCanBeRepeated` shows that.

## Test

Both cases of `LostMajorityTest.anUnfinishedDropGoesAlongWithTheShardsOfALostMerge` were seen to fail before.

## Scripts

`half-drop-blocks-lost-merge` passes, also with `CONTROL=1`.

## Cost

The answer to a group that is apart has one more field. Only cluster version 3 sends it, and it is not stored.
