# Bug 276: after `upgrade` and a rollback, retries of updates that 0.2.0 had committed were `not_found`

Suspected by a developer, and shown by the tester of the operator's tools (both models).

## How it showed

Twelve keyed updates of a service with four shards committed on 0.2.0. Within their keys' ten minutes came the upgrade, and a rollback that
removed the method. Ten of the retries were denied.

## Cause

`RecallJob` looked in a service's other shards only for receipts that say that a shard key chose the shard, and old ones do not say.

## Fix

For a call that names no shard, an old receipt in any shard counts. If its hash does not match, the retry gets `outcome_unknown`, since it
keeps no caller or method to tell by.

## Test

`RetriesTest.norIsOneDeniedThatRanBeforeTheClusterWasUpgraded`, seen to fail without the fix.

## Scripts

`old-receipt-denied-after-rollback` passes, also with `CONTROL=1`.

## Cost

For ten minutes after `upgrade`, a bad call that reuses an old key is `outcome_unknown`.
