# Bug 305: `deploy` asked for the same `drop` for ever

Found by the tester of the operator's tools (a model).

## How it showed

A rollback removed two services while one's messages, with callbacks, waited for the other. The sender was dropped. Its return was refused with advice to drop it, which changed nothing.

## Cause

The refusal is right, since the old callbacks would run in the new service. Its advice was that for messages *to* a dropped service.

## Fix

The refusal names the queue, and the two ways on: a version with the receiver and without the sender, or a `drop` of the receiver.

## Test

`HalfDroppedTest.aDroppedSenderIsToldWhatItsMessageWaitsFor`, seen to fail without the fix. It follows the first way to the end.

## Scripts

`dropped-sender-cannot-return` passes by the refusal, and with `CONTROL=1`.

## Cost

The jar that has both services still cannot return in one step.
