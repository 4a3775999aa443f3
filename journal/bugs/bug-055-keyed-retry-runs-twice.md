# Bug 55: A keyed retry ran twice with a short `idempotency_ms`, or after a shard key was normalized

Found by the tester of suspected losses (a model).

## How it showed

With `idempotency_ms = 10000` and an outage of 20 s, one call of either client added 1 twice. After a deployment whose
constructor lower-cased the shard key, 11 of 12 retries ran again.

## Cause

Any life of a key was accepted, though a client retries for up to 5 minutes. And `deploy` compared which field is the shard
key, but not what becomes of its value, so the retry went to a shard that had no receipt.

## Fix

`ClusterFile` takes anything less than 5 minutes plus the longest deadline as that. It does not refuse the file, so that
earlier clusters and backups still open.

`Recipes` traces what flows into each component in a record's constructor, also through the jar's static methods. `Upgrade`
refuses a version in which that differs for an update's shard key, or for any part of one. Checks and other fields may
change. It compares operations and constants, not their order or the conditions around them, so a change of only those in a
constructor that already alters the key is not seen. A rollback is not refused for this.

Bug 177 has since made order, conditions and lambdas count.

## Test

`KeyLifeTest` and `AlteredShardKeysTest`. Three and six of their cases were seen to fail without the fixes. The others show
what is still accepted.

## Scripts

`retries-outlast-keys` passes, with each update run once. `retry-after-new-shard-key` passes by the refusal. Both controls
pass.

## Cost

A cluster with a shorter setting needs more room for keys. Normalizing a shard key takes a method with a new name. The core
depends on one more jar of ASM, `asm-analysis`.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
