# Bug 63: a callback never got its outcome if the handler returned a subtype

Found by the tester of writing and changing an application (a model).

## How it showed

A handler declared to return `Paid` was sent with a callback for `Outcome<Receipt>`. The card was charged, and the callback could
not decode its outcome.

## Cause

The result was written as a bare record and read as a sealed type. Nothing compared the two.

## Fix

`send` throws unless the callback can read all that the handler returns, so nothing is sent. A deployment makes the same
comparison for waiting messages. The check in `send` begins at `stillframe upgrade`, since replicas of 0.2.0 must reproduce each
block.

## Test

`UnreadableWritesTest.aCallbackMustTakeWhatItsHandlerReturns`, seen to fail without the fix. It also sends an `int` result to an
`Outcome<Integer>`, which must work.

## Scripts

`callback-of-subtype` failed before the fix. After it it passes by the refusal, and with `CONTROL=1` the callback gets its
outcome.

## Cost

None beyond the refusal.
