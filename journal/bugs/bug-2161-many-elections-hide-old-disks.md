# 2161: Many elections hid that a group was on old disks

Left by the fix of bug 1508, and noted by its author (a model).

## How it showed

In the simulator, a group on an old disk restarted 140 times before it reached a witness. It then still took a lost update's token.

## Cause

The state kept only the last 64 names of the group's history, so the witness's seal was older than all of them.

## Fix

`Lineage` puts a full row of names aside, and forgets none. To take an unknown name for a lost one was the other way. It would
send a sound group apart after a long partition, against P8.

## Test

`LostHistoryTest.orHasHeldAnyNumberOfElections` failed without the fix for 64 and 140 elections, and passes with it.
`soManyElectionsAloneAreNoLoss` is its control.

## Cost

Each election takes 16 bytes of the group's state for good, and as much of each replica's memory.
