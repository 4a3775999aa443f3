# Bug 170: a field that 0.2.0 had removed returned with another type

Found by the tester of the fixes to deployments (a model).

## How it showed

Under 0.2.0, `int credit` was stored and rolled back. After the upgrade, `long credit` was taken, and read 0.

## Cause

The record of types of [bug 8](bug-008-returning-table-zeroes.md) begins with the version that runs at the upgrade, and a tag that
it did not explain passed.

## Fix

`FieldKinds` tries a stored tag against the name of each field that has no past, with every plain kind and every collection of
one. A match refuses the deployment. [Bug 210](bug-210-old-nested-field-retyped.md) adds deeper ones.

## Test

`UnrecordedTypesTest.aFieldCannotReturnWithAnotherType`, whose five cases were seen to fail without the fix.

## Scripts

`old-field-retyped` passes, also with `CONTROL=1`.

## Cost

About one new field in 25,000 matches an unrelated stored tag by chance, and then needs another name.
