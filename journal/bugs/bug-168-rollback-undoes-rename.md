# Bug 168: a rollback across a rename was taken, and money read as zero

Found by the tester of the fixes to deployments (a model).

## How it showed

v1 added `cents`, v2 `amount` beside it, and v3 removed `cents`. A rollback to v1 was taken, and an account with 500 showed 0.

## Cause

The fix of [bug 103](bug-103-rollback-refused.md) called two fields unrelated if any version had neither.

## Fix

No version may have had both, either.

## Test

`ReturningTypesTest.aRenameByWayOfAVersionWithBothIsOneAllTheSame`, seen to fail without the fix.

## Scripts

`rollback-undoes-rename` passes, also with `CONTROL=1`.

## Cost

None.
