# Bug 295: `Class.isInstance` in a constructor changed a shard key unseen

Found by the tester of the last fixes (a model). It is a gap in the fix of bug 292.

## How it showed

As [bug 292](bug-292-supertype-hides-rows.md), with `Central.class.isInstance(owner)`.

## Cause

Only `instanceof` and switches counted as tests of a type.

## Fix

So does every class that the code names as a constant.

## Test

A case of `AlteredShardKeysTest.norMayAnythingThatItIsMadeOfChange`, seen to fail without the fix.

## Scripts

`is-instance-hides-rows` passes by the refusal, as does its control.

## Cost

None beyond that of bug 256.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
