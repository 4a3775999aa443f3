# 1326: A removed index made moves and reshardings fail

Found by a tester of 0.4.0 (a model).

## How it showed

A move just after the removal of six indexes failed as `bad_request`, and told the operator to drop a hidden table.

## Cause

Both treated the entries that were being deleted as the rows of a removed table.

## Fix

A move waits for the deletion. A resharding goes ahead, since its new tables have other prefixes, so the old entries can never
count again.

## Test

`FillingIndexTest.aMoveAndASplitAreNotRefusedForARemovedIndex` was seen to fail without the fix, and to pass with it.

## Cost

None.
