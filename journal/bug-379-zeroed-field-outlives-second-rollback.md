# Bug 379: a message that had zeroed a field still left the old value

Found by the tester of the fixes to types (a model). It is a gap in the fix of bug 365.

## How it showed

During a rollback to v2, a timer was set with a credit of 0. It ran after a further rollback to v1, which lacks the credit, and the row kept its 500.

## Cause

The mark said that a version with hidden fields had made the message, and not which.

## Fix

The mark names the release, and only that one trusts it.

**What is left.** If a new jar has removed the field, and not a rollback, the row keeps the old value, and shows it when the field returns.
Giving such a message's records nothing from their place was tried, and caused [bug 378](bug-378-message-in-rollback-drops-removed-field.md). Refusing would
fail every message that meets a removed field, for good. Naming every message's release would settle it, and was not tried.

## Test

`UnchangedRecordsTest.soIsOneThatAnotherVersionMadeInAnEarlierRollback`, seen to fail without the fix.

## Scripts

`zeroed-field-outlives-second-rollback` passes. `zeroed-field-outlives-removal` is expected to fail.

## Cost

8 more bytes in a marked message.
