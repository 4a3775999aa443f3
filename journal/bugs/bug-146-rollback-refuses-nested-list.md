# Bug 146: after a rollback, nothing could be added to a list inside a list

Found by the tester of the operator's tools (a model).

## How it showed

Appending a card to one column of a `List<List<Card>>` was always a `service_error`.

## Cause

An inner list has no fields to pair it by, so all its hidden values counted as doubtful, although each was still there.

## Fix

The guesses are deleted. See [bug 10](bug-010-rollback-drops-field.md).

## Test

`HiddenFieldsTest.aListInsideAListCanGrow`, seen to fail without the fix.

## Scripts

`rollback-refuses-nested-list` passes, also with `CONTROL=1`.

## Cost

As for bug 10.
