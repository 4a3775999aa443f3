# Bug 207: after a rollback, a copy in the same row hid the loss of hidden fields

Found by the tester of the second fixes (a model).

## How it showed

The old version stored a cart with changed lines, and the old lines beside them for an undo. That was acknowledged, and the live
line's `deposit` became 0. 0.3.0 kept it, so this round's fixes to hidden fields caused it.

## Cause

The fix of bug 174 counted hidden values for each row, so the copy balanced the one that the live list had lost.

## Fix

`HiddenValues` counts them for each field of the row, at any depth. Bug 215 adds the keys of maps.

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the case `undo`, seen to fail without the fix.

## Scripts

`kept-field-lost-beside-undo` passes, also with `CONTROL=1`: the update is refused, and the deposit stays.

## Cost

After a rollback, an update cannot both move such a record to another field and make a new one of its type.
