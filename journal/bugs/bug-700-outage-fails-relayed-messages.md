# Bug 700: an outage failed accepted messages, and stopped a healthy group

Found by reading the rule for the queues' room against P8 and P10. No release had it.

## How it showed

Clients sent numbered messages of 100 KB through a relay in g1 to g2, which was down. Of 945 accepted messages, 670 ran in order, and the next
ones failed as `over_budget`. Meanwhile g1 refused its own client's update as `overloaded`. In 0.3.0 the senders were refused after 500, and all of those ran.

## Cause

No handler waited for a queue, so nothing held back the clients in front of a relay. Its queue took the group's whole room for queues and kept replies.
From then on a handler that added to the queues failed, as in [bug 17](bug-017-full-group-fails-messages.md). Kept replies could fill that room too, with no outage.

## Fix

Want of room never fails a message. Once three quarters of the room are used, a handler that would add to a queue of over 64 KiB waits. The last quarter
is for short queues and for replies, and when that is used too, every handler that would add waits. What a block has already added now counts as well.

| Option | Why not |
|---|---|
| A handler waits at one queue's own limits, as a client does | Queues of 16 MiB that wait for each other were bugs 317 and 322 |
| A handler waits only for a group that is silent | The relay in front of that one sees a group that answers, and so does the sender to a full table |

## Cost

Handlers that multiply messages round a ring stop at three quarters of the room, until an operator adds room or uses `messages skip`. Failing them
helped little, since failed messages block their queue too once they take 5% of the heap. A shard that asks itself at once for more results than the
whole room holds stops in the same way, where its callbacks would have heard of failures. Many short queues can still take the whole room together.

## Tests

The script `outage-fails-relayed-messages` failed before the fix. Three cases of `DiskRoomTest` replace one that demanded the failures.
