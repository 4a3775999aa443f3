# Bug 382: after a rollback, timers ran in a shard that their key did not pick

Found by the tester of the fixes to types (a model), on a lead from the tester of the core (a model).

## How it showed

A handler returned with another shard key, and set timers. After two rollbacks the first handler ran them in the other key's shards, and 19 of 20 did nothing.

## Cause

A rollback may leave timers that it cannot read, so it skipped the check of their shards too.

## Fix

A rollback is refused if it can read a timer or a failed message, and would pick another shard for it.

## Test

`ReturningShardKeysTest.aRollbackIsRefusedIfItWouldRunATimerInAnotherShard`, seen to fail without the fix.

## Scripts

`timer-runs-in-old-shard`.

## Cost

Such a rollback waits until those timers have run or are cancelled.
