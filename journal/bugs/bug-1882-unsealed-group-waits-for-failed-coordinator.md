# 1882: A group that was not sealed still held updates for a failed coordinator

Found by the tester of the fixes to disks (a model).

## How it showed

A healthy group took no update of a service for the 30 s tried, though it had promised the resharding nothing. In one case the
deciding group's syncs hung. In the other that group died, and the healthy one was frozen with an obstacle to its seal.

## Cause

A coordinator that could not commit its giving up went on repeating its order, so it never seemed silent. And a group gave up on a
silent one only while it waited for messages.

## Fix

A coordinator sends no more orders once the hold has outlasted its limit, when it gives up in any case. So no drain that it would
have let finish is cut short. A group that is frozen and not sealed also gives up after 5 s without an order, unless it repeats a
lost resharding alone. A sealed group still waits, which is bug 137.

## Test

`ReshardTest.aGroupThatCannotSealGivesUpOnADeadCoordinator`, seen to fail without the fix, and both cases of the script
`reshard-outlives-hung-coordinator`. `anUnsealedGroupGivesUpOnACoordinatorWhoseDiskHangs` covers the hung coordinator.

With no message under way, the same run still holds updates after 8 s. Its group was seen to be sealed, so that is bug 137, which
`bug137StillShowsBehindACoordinatorWhoseDiskHangs` keeps.

## Cost

None. Behind a hung coordinator, updates are still held for about 7 s.
