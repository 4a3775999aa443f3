# Bug 210: a collection of collections that 0.2.0 had removed returned with another type

Found by the tester of the second fixes (a model).

## How it showed

Under 0.2.0, `Map<String, List<Integer>> credit` was stored and rolled back. After the upgrade, `Map<String, List<Long>> credit` was
taken, and read as empty. So it was with a hidden field that had gone to another table with its row (bug 172).

## Cause

`FieldKinds` (bug 170) tried a fixed list of kinds against the stored tag, with one level of collection.

## Fix

The stored bytes say how lists, maps and `Optional`s can be nested in the field, and every kind that is nested so is tried. A field
with more than three maps or eight levels keeps out every new field of its record. An empty collection is taken for one more
level, so a deeper type is missed only if no row has anything at that depth.

## Test

`UnrecordedTypesTest.aFieldCannotReturnWithAnotherType` (five new cases), `oneThatIsNestedTooDeepToTellKeepsOutAnyNewField` and
`ReturningTypesTest.soDoesACollectionOfCollections`. All were seen to fail without the fix.

## Scripts

`old-nested-field-retyped` passes, also with `CONTROL=1`. So do `old-field-retyped` and `archived-field-retyped`.

## Cost

Beside an unrecorded field of three nested maps, about one new field in a hundred matches by chance, and needs another name. Beside a
deeper one, the jar that wrote it must be deployed first.
