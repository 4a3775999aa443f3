# 3501: Messages among many shards exhausted the heap

Found by a tester of limits (a model).

## How it showed

With 1,000 shards that messaged each other, a replica of 96 MiB ended after about 390,000 messages, and its group did not come back.
The script is `messages-among-shards-exhaust-the-heap`.

## Cause

Each pair of shards keeps a `CHANNELS` and a `RECEIVED` row for good. Both were resident, and uncounted. A new leader, a move, a drop, a
deployment and each report of a resharding listed them all.

## Fix

Those rows, and `MERGED_QUEUES`, are paged like a table's. Whoever wants the queues that wait seeks through `OUTGOING`, which holds only those.
A leader whose search misses a page has a worker do it. A move seeks its shard's row under each sender, 64 senders in a step, and
its deletion remembers how far it has come.

Deleting the rows of empty queues was rejected, since they are what keeps a message from running twice after either end has gone back.

No checkpoint says which rows are resident, so old data opens as it is, and a node can go back.

## Test

`ManyChannelsTest`. One case asserts that the rows are not resident, and failed without the fix. Another takes 1,000 channels through an election, moves,
a split and a merge with a cache of 8 KiB.

## Cost

A message whose channel has gone cold waits for a page at each end. The block that ends a resharding may wait for the disk on the
replica's thread, since it cannot be put off for ever.
