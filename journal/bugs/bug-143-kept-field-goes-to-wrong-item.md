# Bug 143: after a rollback, hidden fields passed to other items of a list

Found by the tester of the operator's tools (a model).

## How it showed

The old version took out an order's first line and numbered the rest again. Each line got its predecessor's `prepaid`.

## Cause

`ItemPairs` paired items by whichever field matched the most, here the line's number.

## Fix

The guesses are deleted. See [bug 10](bug-010-rollback-drops-field.md).

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the case `renumber`, seen to fail without the fix.

## Scripts

`kept-field-goes-to-wrong-item` passes: the update is refused, and the values are intact. So it is with `CONTROL=1`, which also
drops one line and makes another.

## Cost

As for bug 10.
