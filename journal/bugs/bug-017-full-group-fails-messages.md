# Bug 17: a full group failed accepted messages, and later ones overtook them

Found by the tester of suspected losses (a model).

## How it showed

Of 20 messages that each added 1 MB, the last few failed as `overloaded` without running, and a delete behind them ran first.

## Cause

`InboxJob.admit` failed any message that stood in front of one that would make room, once the reserve of a tenth was used up.

## Fix

Such a message waits, as any other that finds no room does. `status` gives the cause, and the queue goes on in order once
rows are deleted or the heap is raised. Only `messages skip` fails it.

## Test

`FailedMessagesTest.messagesThatOutgrowTheReserveWaitAndNoneOvertakesThem`, seen to fail without the fix. With
`aDeleteRunsBehindMoreThanTheWindowHolds` it replaces a test that demanded those failures.

## Scripts

`full-group-fails-messages` failed before the fix. After it, it passes, also with `CONTROL=1`.

## Cost

A message that would free room cannot run while those in front of it need more than the reserve. Nothing can change that and
keep both order and a bound on memory: the messages in front must run first, and may need any amount. A client's delete, and
one in another queue, still run.
