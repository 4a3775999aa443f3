# Bug 870: a copy of the state could fill a disk at its limit

Found by reading. No release had it.

## Cause

Rows get a third of the disk, and their files take up to twice that. Two things were not counted. A slow backup, or a peer's copy, keeps all of the old files open while
cleaning writes as many new ones. And a replica that returns keeps its old files while it copies up to a whole state.

## Fix

| Case | Chosen | Not chosen, and why |
|---|---|---|
| A backup or a copy keeps deleted files | It is given up once the disk is nearly full, as it already is for want of heap | Refusing updates would refuse deletes too. Pausing the cleaning would leave no room to clean afterwards |
| A replica returns to a disk that is half full | It cleans all of its old files first, and then copies | Deleting the old state would turn a crash during the copy into a lost disk |

Each step of that cleaning is an ordinary checkpoint of the same height, so a crash leaves the old state whole.

## What is left

Damaged pages cannot be moved, so a replica with so many that it copies everything may still fill such a disk. A full group that is overwritten faster than a backup
reads it may have every backup given up.

## Tests

`LargeRowsOnDiskTest`, with a planted bug, and the script `slow-backup-fills-the-disk`. In every seventh random seed the disks seem half full.
Before the fix the script's backup was never given up, and 2,012 of 2,400 MiB were used after its last round. No run has shown a node stop for it.
