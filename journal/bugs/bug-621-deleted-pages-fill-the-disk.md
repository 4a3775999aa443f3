# Bug 621: deleted page files filled the disk of a group within its limit

Found by the tester of [the page files](../paged-state.md), on a tmpfs. No release had it.

## How it showed

A replica on a disk of 500 MiB held 83 MiB of rows, its limit. Overwrites alone stopped it with "No space left on device". Just before, `du` showed 186 MiB and `df` 462.

## Cause

A deleted page file stays open until the collector finds that no snapshot uses it. The node asked for a collection only 3 s or more after those had added up to
256 MiB, whatever the disk had left. They also counted neither as free space nor as the replica's own files, so they lowered the limit of data.

## Fix

They count as free space. A node looks at its disk twice a second, and asks for a collection at once if they take over a quarter of what is really free.

## Test

`DataFolderTest.aDeletedFileGivesItsRoomBackOnceTheDiskIsShortOfIt`, and the script `deleted-pages-fill-the-disk`, which failed before.
