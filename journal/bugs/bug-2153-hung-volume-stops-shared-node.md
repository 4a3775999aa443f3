# 2153: A replica's volume that hung even on `stat` stopped its shared node's other groups

Found by a tester (a model). It includes what 1762 left.

## How it showed

Every call to one replica's folder hung, as on a network mount, also a look at the folder or at its free space. A running node then
confirmed nothing more for any group, and a node that started never listened.

## Cause

There were two. To list its own folder, the node looked at each entry, and so at each replica's folder. The journal lists it on its own
thread, and the start does on the node's.

And a look at a disk's room or at a file's size, and a file's closing, did not count as calls under way. So `FolderPatience` saw nothing
linger, and waited for ever for a recovery that hung in one.

## Fix

`DataFolder.list` passes over a replica's folder by its name. `FallibleDisk` counts every call that can block.

## Test

`DataFolderTest.aNodesFolderNeverLooksAtTheFoldersOfItsReplicas` and `FallibleDiskTest` each failed without its part of the fix, and pass
with it. The script `hung-volume-stops-shared-node` hangs the volume under load, before a start and amid a recovery.

## Cost

A leader now also hands over if one of those calls lasts 3 s.

## What is left

By reading only: a node that waits for `stillframe upgrade` opens each replica's folder without a limit (`Conversion.prepare`). And one
thread closes the deleted files of all folders (`DeletedFiles`), so a closing that hangs keeps the others' room from being freed.
