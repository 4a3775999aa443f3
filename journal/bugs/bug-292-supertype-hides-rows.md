# Bug 292: a deployment that gave a record another interface changed a shard key unseen

Found by the tester of the fixes to types (a model). It is a gap in the fix of bug 256.

## How it showed

A constructor chose the shard key by `instanceof Central`, and the next version only added `implements Central`. Five of six balances read 0.

## Cause

`Listing` took the test by its type's name, and not by which records pass it. Nor did it note whose an overriding method is.

## Fix

It lists both.

## Test

Three cases of `AlteredShardKeysTest.norMayAnythingThatItIsMadeOfChange`, all seen to fail without the fix.

## Scripts

`supertype-hides-rows` passes by the refusal, as does its control.

## Cost

None beyond that of bug 256.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
