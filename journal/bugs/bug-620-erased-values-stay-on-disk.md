# Bug 620: erased and dropped values stayed in the page files

Found by the tester of [the page files](../paged-state.md). No release had it.

## How it showed

After `deploy --erase`, `grep` still found the old values in the replicas' `pages-*`. A whole checkpoint used to replace them. Cleaning begins only
when the files take 1.7 times the live pages, which never happens in a group that is quiet or only adds rows.

## Fix

A row counts the erasures and drops that a group has finished. A replica that sees it change saves a checkpoint, which condemns every older page file.
Each checkpoint records that, so cleaning goes on after a crash. It empties a quarter of the files at a time, since all at once would need room for a second state.

| Option | Verdict |
|---|---|
| Tell operators to empty each disk in turn | A group's only replica cannot, and 0.3.0 needed no such step |
| Notice the block that ends an erasure | A replica that copies only what differs skips that block, and keeps its old files |
| Rewrite every file at some age | It costs all groups all the time, and is late |
| **A count in the state** | Kept |

## Test

`PageFilesTest.aDiscardReplacesEveryFileOnceInLittleRoomAndThroughRestarts`, and the script `erased-values-leave-the-disk`, which failed before.

## Cost

Each erasure or drop has every replica of the group write its whole state once, in the background.
