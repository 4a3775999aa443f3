# Bug 325: a full group took no purge that passed its keys on in one large message

Found by the second tester of the fixes to queues (a model). The fix of bug 300 caused it, and that of bug 316 missed it.

## How it showed

A purge that sent one list of 90 KB waited for good behind large pages.

## Cause

Any handler that sent a large message into a long queue was held to make no room.

## Fix

Only more of the very handler that has no room is. The message that may make room can use the reserve too.

What is left: such a purge still waits if it is the first in its queue, and the group is already 6% past its limit.

## Test

The second case of `UnhelpfulWaitTest.aFullGroupTakesDeletesThatAHandlerPassesOnBehindLargeMessages`, seen to fail without the fix.

## Scripts

`relayed-list-of-deletes-waits` passes, and with `CONTROL=1`.

## Cost

A queue with two handlers that send large messages may fill the handlers' reserve, as before bug 300's fix.
