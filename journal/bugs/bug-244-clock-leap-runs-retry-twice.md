# Bug 244: after a leap of the cluster clock, a rerouted retry ran twice

Found by the tester of the fixes to moves and shard keys (a model).

## How it showed

A deployment changed a shard key, and the group restarted with its clocks 8 hours ahead. 12 keyed retries left 20 rows.

## Cause

`RivalReleases` (bug 209) forgot the old release by stamps. Idempotency keys last by running time.

## Fix

It is forgotten once both have passed. A group that was added after the deployment went by stamps alone, and ran 6 of 12 retries again. It
now counts from its own start.

## Test

`ReroutedRetriesTest.alsoAfterALeapOfTheClusterClock` and `alsoIfAGroupThatIsYoungerThanTheDeploymentSeesTheLeap`, each seen to fail without the fix.

## Scripts

`clock-leap-runs-retry-twice` passes, also with `CONTROL=1`. It changes the key by a rollback, since any other deployment
of that change is now refused (bugs 243 and 256). `new-group-runs-retry-twice` failed for the added group, and passes, also with `CONTROL=1`.

## Cost

A longer row of rival releases.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A constructor must now keep a client's shard key, which `KeptKeysTest`, `ReroutedRetriesTest`, `constructor-alters-shard-key` and `computed-shard-key-outlives-upgrade` test.
