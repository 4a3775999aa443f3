# Bug 40: after growth from one replica, the first host's old disk served alone beside its peers

Found by an earlier tester (a model).

## How it showed

It acknowledged updates that the group never had.

## Cause

Such a disk and its file name no peer, so it led at once.

## Fix

Groups of one no longer grow in place. `replicas` refuses, and names the steps by [a final backup](../final-backup.md), which leave the old disk in another cluster.

No rule in the node can do it. The old disk, its file and all that it hears are those of an ordinary restart of a group of one, which must serve. A mark
beside the folder goes back with the host. The time that it was down is that of a long outage. A token of a frame that it never made would give it away, but calls need
none. Keys that change with the growth would not, since loopback needs none.

An earlier fix had a sole replica listen for 2 s after a restart, and set its files aside if it heard that the group had grown. With its peers down it still lost
31 acknowledged updates. That stays, for clusters that grew under an earlier release.

**What is left.** In those clusters, a host that goes back to its old disk, its old file *and* the old release still serves alone while no peer reaches it. So does one
whose old file an operator upgrades.

## Test

`FinalBackupTest`, `GrowthLimitTest` and `FinalStopTest`. Half of the simulator's seeds that take backups end with a final one, under load and restarts.
`ResizingTest`, `ReturningReplicaTest` and `OldFoldersTest` keep the tests of the earlier fix.

## Scripts

`old-disk-no-peer` follows the refusal's steps under load, with kills on the way, and then starts the old disks while all else is down. In it 0.3.0 lost 523 of 5,919 acknowledged updates.
`old-disk-one-replica` grows a cluster with 0.3.0, upgrades it, and brings the old disk back.

## Cost

Growth from one replica takes a pause and new keys. A group of one restarts 2 s later.
