# Bug 195: a group's queue waited for the room that it held itself

Found by the tester of the fixes to memory (a model).

## How it showed

An update queued 6 MB of messages in a group with 4 MB of room. None ever ran, though each would have added a few bytes.

## Cause

`Room` let messages use the reserve above the limit, and then counted them against the rows of their own handlers.

## Fix

A handler's rows may use as much of the handlers' reserve as the group's queues take. The rule does not ask where those
queues lead, so it covers groups that send to each other.

## Test

`FullGroupTest.aQueueDoesNotWaitForTheRoomThatItHoldsItself`, seen to fail without the fix. Two groups were not tried.

## Scripts

`own-queue-blocks-group` passes, also with `CONTROL=1`.

## Cost

A group with long queues may pass its limit by up to a tenth through its handlers' rows, until the queues drain.
