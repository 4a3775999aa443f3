# Bug 320: the outcomes of a shard's messages to itself fill its group

Found by the tester of the fixes to queues (a model).

## How it showed

One update sent its own shard 2,000 messages with callbacks, and each handler returned 100 KB. The group had no other data. It filled, and no callback ran.

## Cause

A pair of shards has one queue, so the outcomes lie behind the requests that have yet to run. All 200 MB must be held before the first callback.

## What was tried

| Attempt | What happened |
|---|---|
| A handler waits for the queue of its outcomes | It caused bugs [317](bug-317-crossing-outcomes-crawl.md) and [322](bug-322-forwarded-outcomes-crawl.md) |
| A handler fails as `over_budget` if its outcome has no room, and its own queue takes half of the limit | On real processes the queue drained, but only 1,196 callbacks got a result. Today all 2,000 wait, and none is failed. `messages skip` lets an operator make that choice, so it was dropped |

Two more were ruled out by argument. No refusal of the client helps, since it sends 2,000 small messages in one update, and nobody knows the size of a result until its handler has run.
Outcomes could overtake requests, or have a queue of their own. A callback would then run before a message that its handler had sent to the same shard, and moves, reshardings and backups would need a new format.

## How it ended

The reserves that this entry describes are gone. Queues [lie on disk, in a room of their own](../rows-on-disk.md#room), and a handler waits only when that room runs short.
If they fill it, [an overdraft](../overdraft.md) gets them moving. `SwellingQueuesTest` and `own-outcomes-fill-their-group` both reach that limit, and pass.
