# Bug 316: a full group no longer took deletes that a handler passed on

Found by the tester of the fixes to queues and clocks (a model). The fix of bug 300 caused it.

## How it showed

A purge that fanned out into 400 deletes waited for good behind large pages.

## Cause

Any handler that sent more than it was sent counted as swelling a queue, and so not as making room.

## Fix

Only one that sends a single message of over 64 KiB does.

## Test

`UnhelpfulWaitTest.aFullGroupTakesDeletesThatAHandlerPassesOnBehindLargeMessages`, seen to fail without the fix.

## Scripts

`relayed-delete-waits-for-good` passes, and with `CONTROL=1`.

## Cost

Smaller messages may fill the handlers' reserve, as before bug 300's fix.
