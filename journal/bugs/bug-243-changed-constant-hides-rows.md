# Bug 243: a deployment could change a constant of a shard key, and rows were no longer found

Found by the tester of the fixes to moves and shard keys (a model).

## How it showed

A constructor made the shard key through a constant map, which the next version extended. Six balances of 100 read 0. Before
`stillframe upgrade`, 12 keyed retries also left 20 rows.

## Cause

The first fix of bug 214 left static initializers out of `Listing` altogether.

## Fix

`Listing` takes each constant that the constructor leads to, with the part of its initializer that may decide it (`Initializers`).

## Test

Five cases of `AlteredShardKeysTest.theChangeIsSeenWhereverItLies`, seen to fail without the fix. One of them had been taken out with bug 214.

## Scripts

`changed-constant-hides-rows`, `constant-before-upgrade-runs-twice` and `new-table-called-new-shard-key` pass, also with `CONTROL=1`.

## Cost

None.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
