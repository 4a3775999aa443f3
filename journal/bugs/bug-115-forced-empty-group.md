# Bug 115: `force-election` among empty disks founded an empty group

Found by a reader of the code (a model).

## How it showed

It had not been seen. The simulator shows it, with a third replica that has the data absent.

## Cause

A forced election took any majority.

## Fix

Empty disks elect a leader only if every voter takes part, as at a `bootstrap`. The command `force-election` refuses when all
replicas that answer are empty.

## Test

`LostVotesTest.noElectionIsForcedAmongEmptyDisksWhileAReplicaIsAbsent` and
`OwnDataTest.aClusterOnEmptyVolumesWaitsForItsBootstrapWhichNeverHidesALoss`, each seen to fail without its part.

## Scripts

It has none.

## Cost

None.
