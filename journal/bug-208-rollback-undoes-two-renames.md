# Bug 208: a rollback across two renames was taken, and money read as zero

Found by the tester of the second fixes (a model).

## How it showed

`cents` became `amount`, and later `total`, each by way of a version with both. A rollback to the jar with `cents` was taken, and an
account with 500 showed 0. 0.3.0 refused it, so the fix of bug 103 caused it.

## Cause

The fix of bug 168 asked only whether one version had both fields.

## Fix

`Misreading` follows any chain of versions in which the fields on the way have met.

## Test

`ReturningTypesTest.twoRenamesInARowAreOneAllTheSame`, seen to fail without the fix.

## Scripts

`rollback-undoes-two-renames` passes, also with `CONTROL=1`.

## Cost

A rollback that trades two unrelated fields is refused if a third, which one of the two versions lacks, has stood beside each.
