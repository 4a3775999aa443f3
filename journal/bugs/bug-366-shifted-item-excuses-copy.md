# Bug 366: during a rollback, an item that only shifted in its list excused a copy

Found by the tester of the core (a model). It is a gap in the fix of bug 329.

## How it showed

The old version removed a list's first item, and staged a changed copy of the second in another table. The newer one confirmed it, and a credit of 500 became 0.

## Cause

A value counted as moved once its index had changed.

## Fix

It counts as moved only if no equal value is left in that list, or comes back to it.

## Test

The cases `slide` and `bounce` of `HiddenFieldsTest.aCopyIsRefusedEvenIfTheRowIsChangedToo`, seen to fail without the fix.

## Scripts

`shifted-item-excuses-copy`.

## Cost

A few more updates are refused during a rollback.
