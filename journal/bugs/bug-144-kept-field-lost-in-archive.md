# Bug 144: after a rollback, a row that was moved into another lost its hidden fields

Found by the tester of the operator's tools (a model).

## How it showed

The old version deleted an order and appended a changed copy to a history row that existed. Its `credit` became 0.

## Cause

The guard looked only at records that were put where no row was.

## Fix

The guesses are deleted. See [bug 10](bug-010-rollback-drops-field.md).

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the case `archive`, seen to fail without the fix.

## Scripts

`kept-field-lost-in-archive` passes, also with `CONTROL=1`: the update is refused, and the value is intact.

## Cost

As for bug 10.
