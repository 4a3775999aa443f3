# Bug 202: a full group refused a read that goes through a few megabytes of rows

Found by the tester of the fixes to memory (a model).

## How it showed

An idle, full group with a heap of 256 MiB refused a read of 700 rows of 2 KB every time. Before it was full, it answered.

## Cause

The fix of bug 35 counts all that a read decodes, here 22 MB. Reads may hold a fifth of the heap, but a full group left them
only 16 MiB, while the shares for snapshots and the log lay unused.

## Fix

Reads borrow what they lack of their fifth from those shares, up to half of what is unused.

The count still includes values that the code has let go of, since only a collection could tell. So a read that decodes more
than a fifth of the heap in all is refused, in a full group as in an empty one.

## Test

`WideArgumentsTest.aFullGroupAnswersTheReadThatItAnsweredBefore`, which was seen to fail without the fix.

## Scripts

`decoded-rows-refuse-read` passes, also with `CONTROL=1`.

## Cost

None in speed. While heavy writes use those shares, a full group may still refuse such a read as `overloaded`.
