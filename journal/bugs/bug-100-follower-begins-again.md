# Bug 100: a follower had to begin again after `group add`, or another table's large write

Found by an earlier tester (a model).

## How it showed

A follower that was up to date got `bad_token` after an empty group was added, and after one update wrote 6 MB to another service.

## Cause

Every group had to answer for the token's frame, also one that did not exist then. Changes came from the window of recent blocks, which
all tables share.

## Fix

A token is answered by the groups that have held the table's shards since. `ChangeLog` keeps changes by table, and the largest gives way.

## Test

`FollowedPastTest.p9AFollowerMayBeAwayForMinutesWhileAnotherServiceWritesHeavily` and `p9ABurstThatOverrunsTheWindowCostsAFollowerNothing` were
seen to fail on the edits that `ScriptedBugsTest` plants. `p9AFollowerGoesOnThroughANewGroupAlsoAtANodeThatWasCutOff` has the new group, and
was not run with that half undone.

## Scripts

`follow-new-group` and `follow-quiet-table` pass. They have no control.

## Cost

The log of changes takes 2% of a replica's heap.
