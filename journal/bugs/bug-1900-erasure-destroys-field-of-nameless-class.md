# 1900: An erasure could destroy a field that 0.4.0 had stored as another class

Left by the fix of bug 1891, and shown in a test by the fixer of wrong answers (a model).

## How it showed

A left table had had a record with no class name on record, as 0.4.0 wrote types, and later `Line`. Both had a field `off`.
`--erase Line.off` would have stripped that field from the table's rows.

## Cause

`FormerFields.mayBeAnother` took a class with no name for the newest one in its place.

## Fix

Such a class counts as another. The left record keeps the field, and the erasure is refused while that holds data.

## Test

`ErasureTest.aLeftRecordKeepsAFieldThatAClassWithNoNameOnRecordMayHaveStored` failed without the fix, and passes with it.

## Cost

The refusal also comes if the class under 0.4.0 was the same. The operator erases with a jar that has the table, or deletes the table.
