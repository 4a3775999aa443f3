# 2113: A group on old disks never learned of its loss if the only witness first heard of it through others

Found by the lead (a model) as a failure of `LostEntriesTest`, and traced by its fixer (a model). It was shown in the simulator, and not
on real processes.

## How it showed

g0 served on an old disk. Only g3 remembered the lost blocks. It came back to the other groups, but for some seconds not to g0.
g0 never noticed its loss, and answered a lost token with the old value.

## Cause

g3 took g0's new seals from another group, and repeated the former one for three seconds. Nobody passed that on, unless it came from a reader.

## Fix

Every node's former seal of another name is passed on twice, as a reader's is.

## Test

One of the six seeds of `CutOffWitnessTest` fails without the fix, and all pass with it. The resharding in `LostEntriesTest` now has a reader as
its witness, so that it can end before g0 hears of the loss. It passed 30 seeds.

## Cost

After each change of leader, bulletins carry 18 more bytes for up to nine seconds instead of three.

## What is left

Those nine seconds no longer matter to a [witness](../witnesses.md). It stores its last three names' seals, and each new leader asks it until it answers
(`WaitingGroupTest.aWitnessThatWasAwayStillTellsLater`). They still bound what any other node remembers.

A voter that followed, and served no read, told nobody what it remembered. It now sends its leader each former seal that no bulletin has
carried. `LostEntriesTest` fails without that. Sending all its seals to each new leader was simpler, but that leader then began the hold for a silent group again.
