# Bug 33: timers of many shards that fell due together ended every leader

Found by the tester of stress and limits (a model).

## How it showed

128 shards in one group each had 500 timers of 2 KB for one instant. The leader ended, then its heir, and after a restart the
next.

## Cause

`TimerJob` took up to 1 MiB from each shard into one block. Behind it, each queue sent a full window, and each inbox kept
one, with no bound on their sum.

## Fix

`TimerJob` and `DueTimers` stop when the block is full, and the shards take turns. [Queues and
inboxes](bug-076-large-values-uncounted.md) share bounds in bytes.

## Test

`ManyQueuesTest.timersOfManyShardsThatFallDueTogetherTakeManyBlocks`. With the tests for a full block taken out it fails,
with 16 MB of timers in one block.

## Scripts

`due-timers-end-group` passes, also with `CONTROL=1`. It passed once the blocks were bounded, before the queues and inboxes
were.

## Cost

None.
