# Bug 145: after a rollback, an item that was changed and moved lost its hidden fields

Found by the tester of the operator's tools (a model).

## How it showed

The old version removed a cart's line and added it again with a higher count. Its `prepaid` became 0.

## Cause

No single field told the line from the others, so `ItemPairs` took it for one that was deleted and one that was new.

## Fix

The guesses are deleted. See [bug 10](bug-010-rollback-drops-field.md).

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the case `move`, seen to fail without the fix.

## Scripts

`kept-field-lost-in-moved-item` passes, also with `CONTROL=1`: the update is refused, and the value is intact.

## Cost

As for bug 10.
