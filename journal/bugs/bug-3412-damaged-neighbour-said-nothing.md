# 3412: An idle group served on an old volume, beside a damaged neighbour

A tester of the fixes of old disks (a model) showed it with `idle-group-serves-beside-damaged-neighbour`.

## How it showed

As in [bug 3402](bug-3402-idle-groups-on-old-volumes.md), but the busy group's log was also cut short in two of the three old copies. Its idle neighbour took an update, which was lost when the latest volumes came back.

## Cause

A group that lacks disks is no witness, so it sent no answer, and no doubt either. Its neighbours gave up on it after 5 s.

## Fix

The first fix had such a group's candidate send a doubt, if it had a log. `idle-group-serves-beside-emptied-neighbour` then showed the same loss beside a group with no log on any copy.
Now [a silent neighbour is awaited](../old-volumes.md), and that doubt is gone.

## Test

`OldVolumesTest.soItDoesIfThatNeighboursCopiesAreDamagedToo`.

## Cost

If a group has lost most of its disks, its neighbours wait with it after a restart, until it is mended or they are forced.
