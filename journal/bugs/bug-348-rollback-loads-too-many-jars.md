# Bug 348: a rollback ended a leader on a tight heap

Found by the tester of the fixes to commands (a model).

## How it showed

With 29 MB of constants in a heap of 128 MB, a plain rollback ended the node with `OutOfMemoryError`.

## Cause

The fix of [bug 335](bug-335-old-timer-outlives-its-handler.md) made every rollback load each kept jar that ran since, one straight after another.

## Fix

`TypeRecovery` looks at later jars only if the returning one has a method with no record, or a table whose enum has no note. Only what an
earlier release of Stillframe removed is so.

## Test

`UnrecordedTypesTest.aRollbackLoadsLaterJarsOnlyIfOneOfItsMethodsHasNoRecord`, seen to fail without the fix.

## Scripts

`rollback-loads-too-many-jars`.

## Cost

A rollback that does need the later jars loads its own once more.
