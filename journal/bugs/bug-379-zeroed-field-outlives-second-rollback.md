# Bug 379: a message that had zeroed a field still left the old value

Found by the tester of the fixes to types (a model). It is a gap in the fix of bug 365.

## How it showed

During a rollback to v2, a timer was set with a credit of 0. It ran after a further rollback to v1, which lacks the credit, and the row kept its 500.

## Cause

The mark said that a version with hidden fields had made the message, and not which.

## Fix

0.3.0 had the mark name its release. That left the old value wherever a new jar, and not a rollback, had removed the field.

Now [running code knows every stored field](../stored-fields.md), and the mark is gone. A jar without the credit is refused while a row or a timer
holds one. With `--erase`, no old value is left to show when the field returns.

## Test

`StoredFieldsTest.aTimerOrAFailedMessageHoldsItTooUntilItIsErased` and `andTheFieldCannotReturnHalfErased`.

## Scripts

`erased-field-stays-erased`, which fails on 0.3.0.

## Cost

Removing a field that holds data needs `--erase`.
