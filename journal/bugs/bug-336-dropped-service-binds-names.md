# Bug 336: a dropped service's methods still bound their names to its shard keys

Found by the tester of the fixes to shard keys (a model).

## How it showed

A service was dropped, and a new one took its name. That could not gain a method which the old one had had with another shard key.

## Cause

The fix of bug 209 compares each jar with the service's history, which outlives a drop.

## Fix

The deployment that brings a dropped service back clears its history's shard keys.

## Test

`ReturningShardKeysTest.aDroppedServiceBindsNoName`, seen to fail without the fix.

## Scripts

`dropped-service-binds-names`.

## Cost

None.
