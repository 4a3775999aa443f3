# Bug 98: one service's idempotency keys blocked its whole group

Found by an earlier tester (a model).

## How it showed

A burst of 10 s to one service refused every keyed update of its group for 591 s. So did a split from 2 shards to 10.

## Cause

All services shared one bound, and a split copied every key to every new shard.

## Fix

`KeyRoom` refuses the service that holds the most first, and keeps a part for each service and for deletes. A key records its shard key's
hash, and goes only to the shard that owns it.

## Test

`IdempotencyKeysTest`. Its tests of room and of splits were seen to fail on each of the six edits that `ScriptedBugsTest` plants in those rules.

## Scripts

`keys-fill-group` and `reshard-multiplies-keys` pass. They have no control.

## Cost

One service gets 82% of the room at most, and a key takes up to 10 bytes more for the hash.
