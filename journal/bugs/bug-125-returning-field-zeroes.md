# Bug 125: a field that returned hid a change of its inner types

Found by the tester of writing and changing an application (a model).

## How it showed

`Optional<Money> price` was removed, and came back with `Money.cents` a `long`. Stored prices read as 0.

## Cause

A field's tag holds only its outer kind, and the running version, which lacked the field, had nothing to compare.

## Fix

That of [bug 8](bug-008-returning-table-zeroes.md), which holds at every depth. A field that returns under its name with another
outer type is refused as well, while a row has the old value. Inside a field that 0.2.0 removed, any stored field that a new jar
lacks is refused. Such a field's own type is [bug 170](bug-170-old-field-retyped.md).

## Test

`ReturningTypesTest.soDoesAField`, whose three cases were seen to fail without the fix.

## Scripts

It has no script, and was not run on real processes by itself.

## Cost

As for bug 8.
