# 3900: One lost disk made the cluster forget that the releases differed

Found by a tester of the fix of bug 2960 (a model).

## How it showed

Only the leader heard that the old release computed an update differently. It was started on an empty disk, and `upgrade` then closed the way back. The script is `lost-disk-opens-the-gate`.

## Cause

An `Objection` lay only in the folder of the replica that had seen the difference.

## Fix

A replica that objects tells its siblings each second, and those of its release then object too. The message, `Difference`, travels behind a finding about no block, which 0.6.0 ignores.
Each replica also lists what it has been told, in `known-differences-MARK`. So a sibling does not bring back the objection that an operator has deleted, and an empty or old disk gets it again.

It is still forgotten if the group's only replica of the new release loses its disk, since 0.6.0 can store nothing of it, or if the group is removed.

## Test

`DisputeOfReleasesTest.theGateStaysShutThoughEveryDiskIsLostInTurn`, with a planted bug.

## Cost

To consent, an operator deletes the file at each replica of the group, and no longer at one.
