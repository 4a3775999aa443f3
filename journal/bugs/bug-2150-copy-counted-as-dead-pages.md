# 2150: A peer's state that was being copied counted as dead pages, and deleted files filled the disk

Found by a run of the script `killed-while-cleaning-old-files`, and traced by its fixer (a model).

## How it showed

A returning replica with 112 MiB of clean files on a disk of 344 MiB stopped with "No space left on device" amid its copy. In four of
six returns with clean files it dropped its copy and cleaned them, and its disk then held 293 to 336 MiB, against 221 MiB otherwise.

## Cause

There were two. The files of the copy under way made the disk half full, and also counted as room that cleaning would free. So the replica
dropped the copy, wrote all of its own pages again, and began another.

And the files that this deleted stayed open until the next collection, which a replica asks for only twice a second and did not wait
for. A fast disk took the rest of its room sooner.

## Fix

`PageFiles.areLoose` leaves the copy's files out. `Headroom` looks at the disk after each 512 KiB that a folder writes while there are
deleted files. If less than 16 MiB is free, and those take more, the write waits for a collection.

## Test

`PageFilesTest.aPeersStateThatIsBeingCopiedIsNoReasonToClean` and `DataFolderTest.writesThatNeedTheRoomOfDeletedFilesFreeIt` each failed without
its part of the fix, and pass with it. On a real disk of 260 MiB, a replica without the fix stopped at its second return. With `Headroom`
alone it lived through six, and used 245 MiB at most.

## Cost

In a disk's last 16 MiB, while a backup or a snapshot still uses the deleted files, each 512 KiB waits for a collection and 200 ms.
