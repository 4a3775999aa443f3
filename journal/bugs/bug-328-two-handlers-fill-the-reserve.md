# Bug 328: two handlers that send large messages fill the handlers' reserve

Found by the tester of the last fixes (a model). It is open, as a part of [bug 300](bug-300-swollen-queues-wait-for-good.md).

## How it showed

Two handlers of one queue sent pages to a third, which waited out an outage. It then passed each page on a little longer, and never found room.

## Cause

A handler that swells a queue stops at 6% past the limit, unless a message behind it may make room. Each of the two counts as that for the other, so they go on to 10%, where the third stops too.
A purge that passes its keys on in one large message looks the same, and must get through ([bug 325](bug-325-relayed-list-of-deletes-waits.md)).

## What was tried

A handler that takes a large message from its group's queues, adds no row and sends only into short queues was let go to 12%. On real processes the script then passed.
But if the third handler also added one small row, none of the 390 messages ran, though all did with one sender. So it was dropped, as it leaves the cause and takes from the deletes' reserve.

The rest was ruled out by argument:

| Option | Why not |
|---|---|
| The same for handlers that add rows | Those stop at 7% so that handlers which only send can still run. They would no longer do so |
| The two stop short of 10% | The third needs them under 7%, and the pages before the purge of bug 325 take 8% |
| Clients are refused sooner | One update of 130 small messages does it, in an empty group |

## Scripts

`two-handlers-fill-the-reserve` is an expected failure.

## How it ended

The reserves that this entry describes are gone. Queues [lie on disk, in a room of their own](../rows-on-disk.md#room), and a handler waits only when that room runs short.
`SwellingQueuesTest` and `DiskRoomTest` hold that rule.
