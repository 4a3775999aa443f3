# 1418: A move took another service's idempotency keys

Found by the tester of the clients (a model).

## How it showed

After `move shop-0`, ten retried deposits at the service `shop-24` ran again.

## Cause

A move took the keys of every name that a split of its shard could bring back, without asking whether a service had that name.
Moving such a service did the same.

## Fix

The source lists the former shards from its catalog when the move begins, and both groups keep that list in the move's row. A move
that an earlier release began ends with the old list.

## Test

`NumberedServicesTest.noMoveOfAnotherShardTakesItsReceipts` failed without the fix, and passes with it. The script is
`move-takes-namesakes-idempotency-keys`.

## Cost

A move's row has format 2.
