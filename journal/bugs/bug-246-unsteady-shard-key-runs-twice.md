# Bug 246: after a split, a retry ran twice if its constructor changed the shard key at each run

Found by the tester of the fixes to moves and shard keys (a model).

## How it showed

A constructor appended to the shard key. After a split, 12 keyed retries all ran again.

## Cause

A call is routed by the key that is made from its JSON, and runs on a rebuilt argument. Its receipt followed the second key.

## Fix

A client's update whose shard key changes when its argument is rebuilt is refused.

## Test

`ReroutedRetriesTest.aShardKeyThatChangesEachTimeItsRecordIsRebuiltIsRefused`, seen to fail without the fix.

## Scripts

`unsteady-shard-key-runs-twice` failed before, and passes, also with `CONTROL=1`.

## Cost

An argument whose constructor computes its shard key is decoded once more. Programs with such a constructor must mend it. Their reads and
updates already saw different keys.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
