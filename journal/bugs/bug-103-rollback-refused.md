# Bug 103: a rollback to a jar that had run was refused

Found by the tester of stress and limits (a model), and the tester of suspected losses (a model).

## How it showed

v2 and v3 had each added a table to v1, and going from v3 to v2 "looked like a rename". A new group also refused a jar that had
run while `group add` waited.

## Cause

`Upgrade` held rollbacks to its rule on renames. A new group was given the running releases, and not the list of past ones.

## Fix

A rollback may trade tables, whose rows are kept anyway. It may trade a table's fields if the record of types of [bug
8](bug-008-returning-table-zeroes.md) shows a version with neither and none with both. The types of calls keep the strict rule,
since the two versions meet. A new group copies the past releases (`Equipment`).

## Test

`ReturningTypesTest.aRollbackMayTradeOneTableForAnother` and `orOneFieldForAnotherUnlessThatIsARename`, and
`DroppedServiceTest.andSoTakesARollbackToOneThatItMissed`. All were seen to fail without the fix.

## Scripts

`rollback-looks-like-rename` and `new-group-refuses-rollback` failed before the fix. After it both pass, also with `CONTROL=1`.

## Cost

None.
