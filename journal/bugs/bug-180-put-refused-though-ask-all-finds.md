# Bug 180: a `put` was refused as unfindable though `askAll` finds it

Found by the tester of the fixes to changes of shape (a model).

## How it showed

Each shard kept an index, which was read with `askAll` by a method that has a `@ShardKey`. Three in four `put`s were refused.

## Cause

The check of bug 6 took a method with a shard key to run only in that key's shard.

## Fix

`KeyedLookups` counts a method only if each reference to it goes straight to `ask`, `askEach`, `call`, `send` or `sendAt`. So
`askAll`, `askShard`, `sendToShard`, a callback and a reference that is passed around all turn the check off for its table.

## Test

`UnfindableRowsTest.aRowThatSomeCodeMayFindIsPutAsBefore` has four more ways of reading, and was seen to fail before, at `askAll`.
`aReadThatIsAskedByItsKeyFindsNoMore` holds that calls by key keep the check.

## Scripts

`put-refused-though-ask-all-finds` passes, and `bulk-load-misplaces-rows` still does.

## Cost

Fewer undeclared tables are checked.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
Every table of a sharded service is now declared, which `WrongShardTest`, `RowOwnerTest` and `held-table-misplaces-rows` test.
