# Bug 303: outcomes that waited for their callbacks were not counted, and ended a group's leaders

Found by the tester of the core (a model). It is a gap in the fix of bug 76.

## How it showed

Handlers returned 400 KB each, in hundreds of queues, to callbacks that waited for a group that was down. Two of the healthy group's three nodes ran out of memory.

## Cause

`Letter.bytes` left out the outcome, so an inbox counted each as 512 bytes.

## Fix

It includes the outcome.

## Test

`InboxTest.outcomesTakeRoomAsArgumentsDo`, seen to fail without the fix.

## Scripts

`outcomes-end-leader` passes, and with `CONTROL=1`.

## Cost

None.
