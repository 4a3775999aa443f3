# Bug 404: a generic argument's classes could not be renamed

Found by the tester of the second fixes to types (a model). The fix of bug 381 caused it.

## How it showed

`ForUser<Note>` became `ForUser<Memo>`, and the deployment was refused for another shard key.

## Cause

The recipe had the classes' names.

## Fix

The jar's classes count only by their kind.

## Test

`AlteredShardKeysTest.aGenericRecordsArgumentsMayBeRenamed`, seen to fail without the fix.

## Scripts

`generic-argument-cannot-be-renamed`.

## Cost

None.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
