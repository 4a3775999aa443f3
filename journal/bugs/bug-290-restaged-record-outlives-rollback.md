# Bug 290: a record that was staged over an earlier draft during a rollback later zeroed a hidden field

Found by the tester of the fixes to types (a model). It is a gap in the fix of bug 266.

## How it showed

The old version overwrote a draft in a table of pending edits. The newer one returned and confirmed it, and a credit of 500 became 0.

## Cause

Only a record in a new place counted as a possible copy. One that overwrites another takes that one's hidden values, and not those of the row that was read.

## Fix

An update that reads a hidden value, leaves its row alone, and makes a record of its type in another table is refused.
A copy over another row of the same table is still taken, since that is also how a transfer between two users looks.

## Test

The case `restage` of `HiddenFieldsTest.soIsOneThatMayBeACopyForLater`, seen to fail without the fix. The case `ship`
read a list that it did not use, which gave it this bug's very shape. It no longer does. A second reader found that less strict: with the read, the update is now refused.

## Scripts

`restaged-record-outlives-rollback` passes by the refusal, and with `CONTROL=1`.

## Cost

More updates are refused during a rollback, where two tables share a record type.
