# Bug 329: during a rollback, an equal hidden value that left the same row excused a copy

Found by the tester of the last fixes (a model). It is a gap in the fix of bug 326.

## How it showed

A row held two users with the same credit. The old version archived one, and staged a copy of the other, whose credit later became 0.

## Cause

A value was known by its row, and not by its place in it.

## Fix

It is known by both.

## Test

The case `among` of `HiddenFieldsTest`, seen to fail without the fix.

## Scripts

`equal-value-in-row-excuses-copy` passes by the refusal, and with `CONTROL=1`.

## Cost

None beyond bug 326's.
