# 2223: A table returned while only some groups had forgotten its backfills

## How it showed

A `drop` of an empty table reached one group of two. The table was deployed again, with its backfill forgotten in one shard and remembered in the other.

## Cause

A group marked a half-dropped table only if it had rows of it.

## Fix

A group that forgets a table's backfills marks it as it does a service (`Condemned`). Until the drop is finished, the table cannot return and no shard leaves the group.

## Test

`BackfillPlacesTest.aTableDoesNotReturnWhileOnlySomeGroupsHaveForgottenThem` failed before the fix.

## Cost

None.
