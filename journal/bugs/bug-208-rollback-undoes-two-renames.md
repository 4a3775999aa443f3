# Bug 208: a rollback across two renames was taken, and money read as zero

Found by the tester of the second fixes (a model).

## How it showed

`cents` became `amount`, and later `total`, each by way of a version with both. A rollback to the jar with `cents` was taken, and an
account with 500 showed 0. 0.3.0 refused it, so the fix of bug 103 caused it.

## Cause

The fix of bug 168 asked only whether one version had both fields.

## Fix

`Misreading` follows any chain of versions in which the fields on the way have met.

A rollback from the fields `m, b` to `a, m` is still taken, though `a` became `m` and then `b`. That is no misreading of its own.
On real processes (`rollback-across-shared-field`) it shows just what the plain rollback from `m, b` to `m` does, which hides `b` as any
rollback hides a new field, and `b` is there when its version returns. To refuse it would only force that detour.

## Test

`ReturningTypesTest.twoRenamesInARowAreOneAllTheSame`, seen to fail without the fix.

## Scripts

`rollback-undoes-two-renames` passes, also with `CONTROL=1`.

## Cost

A rollback that trades two unrelated fields is refused if a third, which one of the two versions lacks, has stood beside each.
