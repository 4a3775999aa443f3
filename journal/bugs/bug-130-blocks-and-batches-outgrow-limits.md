# Bug 130: a block, a batch or a rewritten log could outgrow its limit

Found by the testers of stress and limits, and of consensus and disks, from reading the code (a model).

## How it showed

No script showed it. In the simulator, one block deleted nearly all of 48,000 messages that had been acknowledged together. A damaged
log was rewritten as one batch, however long.

## Cause

Each was bounded for one queue or one entry, and not for their sum.

## Fix

| Place | Now |
|---|---|
| `Proposer.finish` | A block that has pruned 20,000 messages leaves the other queues to the next |
| `Courier.turn` | It sends 4 MiB, and the queues that it did not reach come first in the next turn |
| `Segments.rewrite` | It writes batches of 1 MiB to a draft, which becomes a segment once it is whole |
| `Links.send` | Unchanged. What could pass its 128 MiB was a block or a proposal, and [those now count](bug-076-large-values-uncounted.md) answers, replies and jars as well as [timers](bug-033-due-timers-end-group.md) |

## Test

`ManyQueuesTest.manyQueuesThatAreAcknowledgedAtOnceAreForgottenInSeveralBlocks` and
`LogTest.aLongLogIsRewrittenInShortBatches`. Each was seen to fail with its bound taken out. The bound on a turn has no test
of its own.

## Scripts

There are none. The elections that were once seen under messages between all pairs of 256 shards were not tried again.

## Cost

None.
