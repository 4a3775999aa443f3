# 3414: A neighbour that ended in doubt kept sound groups waiting

A tester of the fixes of old disks (a model) showed it with `lost-neighbour-keeps-sound-groups-waiting`.

## How it showed

After a whole restart on sound disks, a group ended while it waited for its witness. Its neighbours then waited for it without limit. The fix of bug 3402 made this.

## Cause

A doubt never expired, and the same one was sent for "not confirmed yet" as for "found old".

## Fix

A doubt says which it is, by the top bit of its nonce, and release 0.6.0 passes over both. The first kind lapses once its sender has been asked in vain for 5 s. The second stays until an answer comes with no doubt.

## Test

`OldVolumesTest.aNeighbourThatEndsInDoubtStopsTheOthersOnlyIfItsDiskWasFoundOld`.

## Cost

A neighbour that ends before its witnesses have answered counts as one that never started.
