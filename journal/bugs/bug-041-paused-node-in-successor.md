# Bug 41: a replaced node that was only paused destroyed its successor's files

Found by the tester of suspected losses (a model).

## How it showed

It woke, finished its checkpoint in the new node's folder, and deleted that node's log.

## Cause

Every file was found by its path, which now led to the successor's folder.

## Fix

`DataFolder` holds its folder open, and does everything relative to that. The roster and the identity go through it too.

## Test

`HeldFolderTest.itsHolderNeverTouchesTheFolderThatTookItsPlace`, seen to fail with files deleted by path.

## Scripts

`paused-node-writes-in-successor` passes with all 50 updates, also with `CONTROL=1`.

## Cost

None.
