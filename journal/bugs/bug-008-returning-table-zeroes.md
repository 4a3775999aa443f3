# Bug 8: a table that returned with another type showed its rows as zeros

Found by the tester of writing and changing an application (a model).

## How it showed

v2 stored `int cents`, and was rolled back. v3 had `long cents`, was accepted, and read 500 as 0.

## Cause

A release was compared only with the running one. The check of stored rows asked only whether they decode, and a field of another
type or name decodes as absent.

## Fix

When a group replaces a release, it adds each service's types to a row (`PastTypes`, `TypeHistory`, `TypeShape`). The check of
stored data walks each row with the new type and those past ones (`Misreading`). It refuses a stored field that has another type,
or that looks renamed, against the newest version that had that part. Only stored values count, so a table that is empty or
dropped may return with any type.

Keeping the old jars, and comparing code with code, was the other way. It would keep a jar for each removed field, and load it at
each deployment.

What 0.1.0 or 0.2.0 removed has no record. There a new jar is refused if a stored record has any field that it lacks, and a jar
that has run is taken.

## Test

`ReturningTypesTest.aTableReturnsOnlyWithTheTypesOfItsRows`, whose five cases were seen to fail without the fix. Each goes on to
deploy the right type and find the row. `aTableMayReturnWithFewerFieldsOrWithOtherTypesOnceItIsDropped` holds what stays allowed.

## Scripts

`returning-table-zeroes` failed before the fix. After it it passes by the refusal, and with `CONTROL=1` finds the 500.

## Cost

One new row for each service, which 0.2.0 ignores. A deployment now reads a table's rows whenever their fields change.
