# Bug 278: `reshard` took code that compares another service's shard number with its own

Suspected by a developer, and shown by the tester of the operator's tools (both models).

## How it showed

`stock` took the items for which `cx.shardOf(Catalog.class, item) == cx.shard()`. After `reshard catalog 4` a sum fell from 200 to 70.

## Cause

`ShardNumbers` took any such comparison for a test of ownership, whichever service ran it.

## Fix

It counts as a use of both services' numbers if one service's code can reach it with another's class. Where the class is a variable, that is any
service's class which the same method can load.

## Test

`ShardNumbersTest.aTestOfOneServicesKeysAgainstAnothersShardIsAUseOfBoth`, seen to fail without the fix.

## Scripts

`reshard-changes-others-shard-test` passes by the refusal, and with `CONTROL=1`.

## Cost

Such services can only be moved.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A service whose shards' numbers may be used now says that it can be resharded, which `ReshardableTest` and this bug's script test.
