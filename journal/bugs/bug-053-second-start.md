# Bug 53: a second start cut the running node off from its log

Found by the tester of public reports about other systems (a model).

## How it showed

With `LOCK` deleted, a second start replaced the last segment, and 10 of 20 acknowledged updates were lost.

## Cause

The lock was on a file that can be deleted, and a sync never checked that its file still had a name.

## Fix

`DataFolder` also locks the folder itself. After each sync it checks that the name still leads to that file, and otherwise
the node stops before it acknowledges.

## Test

`HeldFolderTest.itStaysLockedWithoutItsLockFile` and `aFileThatWasReplacedIsNotCalledDurable`, both seen to fail without the
fix.

## Scripts

`second-start-loses-updates` passes with 20 of 20, also with `CONTROL=1`.

## Cost

One `stat` for each sync, and the first use of native calls at each start. Neither was measured.
