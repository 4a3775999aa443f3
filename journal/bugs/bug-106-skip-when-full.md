# Bug 106: `messages skip` reported success and freed nothing

Found by the tester of the operator's tools (a model). The bug's other half, an undone move that began again, is
[recorded apart](bug-106-undone-move-begins-again.md).

## How it showed

Failed messages had filled their share. `skip` said that the next 12 messages would run or fail, and all 12 still waited.

## Cause

`InboxJob.commit` made a message wait whenever `FailedMessages.keep` found no room, whether or not it had been skipped.

## Fix

What `skip` fails is kept beyond that share, up to 15% past the group's memory limit. From there `skip` is refused.
[Bug 196](bug-196-skip-stops-halfway.md) is about a skip that reaches that line halfway.

## Test

`FailedMessagesTest.anOperatorCanFreeAQueueThatFailedMessagesBlock`, seen to fail without the fix.

## Scripts

`skip-when-full` passes, also with `CONTROL=1`.

## Cost

Skipped messages take room from rows until they are retried or dropped.
