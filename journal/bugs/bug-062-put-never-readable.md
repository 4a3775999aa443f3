# Bug 62: `put` acknowledged a row that the same version could never read

Found by the tester of writing and changing an application (a model).

## How it showed

A record's constructor kept `new ArrayList<>(items)`. Its `put` committed, and every `get` was a `service_error`.

## Cause

Only rebuilding a record runs its constructor on its own output, and an update only encoded it.

## Fix

If a type has a constructor of its own, an update rebuilds each key, row, message, timer, context and outcome of that type
(`ReadBack`). If that fails, the update is a `service_error` that it cannot catch. This begins at `stillframe upgrade`, since
replicas of 0.2.0 must reproduce each block.

## Test

`UnreadableWritesTest.whatAConstructorWouldRefuseIsNotCommitted` (six cases) and
`aHandlerWithSuchAResultFailsAndItsCallbackHearsThat`. All were seen to fail without the fix.

## Scripts

`put-never-readable` failed before the fix. After it it passes by the refusal, and with `CONTROL=1` the row reads back.

## Cost

One more decoding for each write of such a type. It has a budget of its own, so it takes nothing from the update's steps.
