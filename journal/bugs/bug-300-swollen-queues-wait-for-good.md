# Bug 300: queues that handlers had swollen waited for good for the room that they held

Found by the tester of the core (a model). The fix of bug 227 caused part of it.

## How it showed

Handlers returned 100 KB each to a slower callback, or sent pages on to a handler that waited for another group. The group had no rows, and stopped at its memory
limit. It stayed so when the other group was back.

## Cause

- A queue of outcomes had no bound, and an inbox did not count an outcome's size.
- A handler that only sent could fill the group to 10% past its limit, while one that added a row stopped at 7%.

## Fix

- A letter's size includes its outcome. A bound on the queue of outcomes was tried, and deleted after bugs 317 and 322.
- A handler that frees more of its own group's queues than it adds may use the deletes' reserve.
- One that sends a large message, and larger than its own, into a long queue, stops at 6%, and no longer counts as making room.

What is left: open bug 320. And hundreds of short queues, or messages of under 64 KiB, can still fill the reserve. They then wait for `skip` only if their handlers add more than they free, or lie in another
group that is as full.

## Test

`SwellingQueuesTest`, whose three cases were seen to fail without the fix.

## Scripts

`outcomes-fill-their-group` and `queue-stuck-after-outage` pass, and with `CONTROL=1`.

## Cost

A handler that sends large messages waits from 6% past its group's limit, in the place of 10%.

## How it ended

The reserves that this entry describes are gone. Queues [lie on disk, in a room of their own](../rows-on-disk.md#room), and a handler waits only when that room runs short.
If they fill it, [an overdraft](../overdraft.md) gets them moving. `SwellingQueuesTest` and `short-queues-fill-the-reserve` both reach that limit, and pass.
