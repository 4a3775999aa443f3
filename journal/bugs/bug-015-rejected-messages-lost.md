# Bug 15: rejected messages vanished at their bound

Found by an earlier tester (a model).

## How it showed

Of 30,000 acknowledged messages that a handler rejected, 11,762 were neither kept nor left in their queue.

## Cause

Past half the room for failed messages, `FailedMessages.keep` only counted a rejected one, and told the inbox to go on.

## Fix

It keeps the message or returns false, whatever the failure. The message then stays first in its queue, which holds the
sender back. Nothing adds to the count of discarded messages any more. It only shows what 0.2.0 lost.

## Test

`FailedMessagesTest.rejectionsThatFindNoRoomHoldTheirSenderBackAndNoneIsLost`, seen to fail with the fix undone.

## Scripts

`rejected-messages-lost` passes: all 28,000 credits that were acknowledged arrived. It has no control.

## Cost

A handler that throws `Rejected` to ignore messages blocks its queue in the end, and must return instead.
