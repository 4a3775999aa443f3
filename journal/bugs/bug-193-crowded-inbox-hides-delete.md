# Bug 193: crowded inboxes hid the message that would free a full group

Found by the tester of the fixes to memory (a model). The fix of bug 76 caused it.

## How it showed

With ten queues waiting behind messages of 600 KB, a delete in one of them never ran. `messages list` said that the healthy
group did not answer, and `skip` did not find some of the queues.

## Cause

An inbox that gave up its messages for want of room also forgot why it waited, and its search for a delete. That search
needed the first message and the sought one at once.

## Fix

The inbox gives up only the message, and the search goes on without it. While room is short, the inbox then stands back for
200 ms for each open inbox, so that all get a turn.

## Test

`FullGroupTest.manyQueuesOfLargeMessagesSayWhyTheyWaitAndHideNoDelete`, seen to fail without the fix.

## Scripts

`crowded-inbox-hides-delete` passes, also with `CONTROL=1`.

## Cost

While inboxes are crowded, a large message that waits is tried less often.
