# Bug 174: after a rollback, a copy of the old row hid the loss of its hidden fields

Found by the tester of the fixes to deployments (a model).

## How it showed

The old version put a cart in a history table, and raised the count of its live line. That was acknowledged, and the line's
`deposit` became 0.

## Cause

The fix of [bug 10](bug-010-rollback-drops-field.md) counted hidden values over the whole update, so the history's copy balanced
the one that the live row had lost.

## Fix

`HiddenValues` also judges each row and message by itself. If a value has left its row, and the update has made a record of that
type that takes no other's place, the update is refused, wherever copies have gone.

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the cases `history`, `tell` and `rekey`. All were seen to fail without
the fix.

## Scripts

`kept-field-lost-beside-copy` passes, also with `CONTROL=1`: the update is refused, and the deposit stays.

## Cost

After a rollback, an update cannot both move such a record and make a new one of its type.
