# Bug 378: during a rollback, a message erased a field that had been removed earlier

Found by the tester of the fixes to types (a model). The fix of bug 365 caused it.

## How it showed

One version removed `credit`. During a later rollback, which had nothing to do with it, a timer put a user, and the 500 was gone when the field returned.

## Cause

The message's records counted as stored ones, which take over no field. Only the loss of those that the rollback hid was refused.

## Fix

They count as made anew again. If one takes over a field that the rollback has hidden, the update is refused.

## Test

`UnchangedRecordsTest.aMessageLeavesAFieldThatNoRollbackHasHidden`, seen to fail without the fix.

## Scripts

`message-in-rollback-drops-removed-field`.

## Cost

None.
