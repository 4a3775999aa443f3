# Bug 192: a full group did not answer the retry of an update with a long reply

Found by the tester of the fixes to memory (a model). The fix of bug 76 caused it.

## How it showed

On a heap of 256 MiB, every retry of an update with a reply of 6.3 MB got `outcome_unknown` once the group had filled.

## Cause

`CallJob.replay` asked for room for twelve copies, as for a reply that goes through a block. A repeated one goes through none.

## Fix

It asks for four.

## Test

`FullGroupTest.theRetryOfAnUpdateWithALongReplyIsAnswered`, seen to fail without the fix.

## Scripts

`retry-unanswered-when-full` passes, also with `CONTROL=1`.

## Cost

None. A leader with a much smaller heap than the one that committed the reply may still lack the room.
