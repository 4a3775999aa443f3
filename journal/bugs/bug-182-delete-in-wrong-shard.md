# Bug 182: a `delete` in the wrong shard was acknowledged, and the row stayed

Found by the tester of the fixes to changes of shape (a model).

## How it showed

An update with one shard key deleted 20 rows of an undeclared table that is only read by key. 15 were still there.

## Cause

The check of bug 6 covered only `put`.

## Fix

An update with a shard key is refused if it deletes a row that is not there, and that no method would look for there. One with no
shard key is left alone, since a right program may send the same `delete` to every shard.

## Test

`UnfindableRowsTest.aDeleteThatWouldMissItsRowIsRefusedUnlessItsShardWasPickedByName` was seen to fail before.

## Scripts

`delete-in-wrong-shard` passes by the refusal.

## Cost

One hash for each `delete` from such a table. The check begins at `stillframe upgrade`.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
Every table of a sharded service is now declared, which `WrongShardTest`, `RowOwnerTest` and `held-table-misplaces-rows` test.
