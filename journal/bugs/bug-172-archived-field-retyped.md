# Bug 172: a hidden field that had gone to another table returned with another type

Found by the tester of the fixes to deployments (a model).

## How it showed

A row was moved as it was to a new table, with its hidden `int credit`. `long credit` was then taken, and read 0.

## Cause

The record of types of [bug 8](bug-008-returning-table-zeroes.md) is kept for each table, and the new one's never had the field.

## Fix

That of [bug 170](bug-170-old-field-retyped.md).

## Test

`ReturningTypesTest.aHiddenFieldKeepsItsTypeInAnotherTable`, seen to fail without the fix.

## Scripts

`archived-field-retyped` passes, also with `CONTROL=1`.

## Cost

As for bug 170.
