# Bug 318: during a rollback, an equal hidden value elsewhere excused a copy

Found by the tester of the fixes to queues and clocks (a model). It is a gap in the fix of bug 294.

## How it showed

The old version read all drafts and a user, and staged a copy over that user's draft. Another draft had the same credit, so it was taken, and the credit later became 0.

## Cause

A value counted as read in the written table if an equal one was. And a message's value counted as moved, which excused an equal one in a row.

## Fix

Each table that a value was read in is judged by itself, and only a value that has left a row counts as moved.

## Test

The case `alike` of `HiddenFieldsTest`, and `anEqualValueInAMessageExcusesNoCopy`. Both were seen to fail without the fix.

## Scripts

`equal-value-excuses-copy` passes by the refusal, and with `CONTROL=1`.

## Cost

A few more updates are refused during a rollback.
