# 1506: A group on old disks deleted updates that it had acknowledged since

Found by the tester of the fixes to lost histories (a model).

## How it showed

A shard had moved from g0 to g1. g0 started on an older copy while g1 was paused, and acknowledged an update of that shard. Once
it learned of its loss, it deleted its copy, and `status` said healthy.

## Cause

The fix of bug 24 lets a group notice a loss after it has served. Rejoining assumed that it had written nothing since.

## Fix

Two copies of a shard cannot be merged. So the group now waits for its [witnesses](../witnesses.md), and takes no such update. If an operator
lets it go on without them, it stays apart once it learns of its loss, until a second consent.

## Test

`WaitingGroupTest.itTakesNoUpdateForAShardThatHadLeft` and `aLossThatShowsAfterItHasServedNeedsAnotherConsent`.
