# 3412: An idle group served on an old volume, beside a damaged neighbour

A tester of the fixes of old disks (a model) showed it with `idle-group-serves-beside-damaged-neighbour`.

## How it showed

As in [bug 3402](bug-3402-idle-groups-on-old-volumes.md), but the busy group's log was also cut short in two of the three old copies. Its idle neighbour took an update, which was lost when the latest volumes came back.

## Cause

A group that lacks disks is no witness, so it sent no answer, and no doubt either. Its neighbours gave up on it after 5 s.

## Fix

Its candidate sends a doubt alone, if it has a log that its witnesses have not cleared.

## Test

`OldVolumesTest.soItDoesIfMostOfThatNeighboursCopiesAreDamagedToo`.

## Cost

If a group has lost most of its disks, and the last one had lagged, its neighbours wait with it after a restart.

## What is left

A group with no log on any of the copies still sends no doubt. `aNeighbourThatIsOutOfOrderStopsNoOther` demands that, since a lost folder on sound volumes looks the same.
`idle-group-serves-beside-emptied-neighbour` shows it. To wait there too was not tried. It would let one lost group stop its whole set at the next restart.
