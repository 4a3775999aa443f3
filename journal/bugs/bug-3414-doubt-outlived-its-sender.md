# 3414: A neighbour that ended in doubt kept sound groups waiting

A tester of the fixes of old disks (a model) showed it with `lost-neighbour-keeps-sound-groups-waiting`.

## How it showed

After a whole restart on sound disks, a group ended while it waited for its witness. Its neighbours then waited for it without limit. The fix of bug 3402 made this.

## Cause

A doubt never expired, and the same one was sent for "not confirmed yet" as for "found old".

## Fix

A doubt that was not certain lapsed after 5 s of silence. **That fix was taken out again,** since a neighbour that has ended cannot be told from one that is slow to start on an old volume, which is
[bug 3416](bug-3416-slow-neighbour-said-nothing.md). A right answer outranks P8, so these groups [wait for a neighbour that has lost its majority](../old-volumes.md), or for consent. `status` names it.

## Test

`OldVolumesTest.soItDoesUntilANeighbourWithANodeOfItsOwnHasStarted` shows both histories.
