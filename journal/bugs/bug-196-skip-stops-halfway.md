# Bug 196: `messages skip` reported success and stopped halfway

Found by the tester of the fixes to memory (a model). It is what the fix of [bug 106](bug-106-skip-when-full.md) left.

## How it showed

`skip` exited with 0 for 160 messages of 100 KB, and 21 of them stayed in the queue.

## Cause

Skipped messages are kept, up to 15% past the memory limit. The receiver has seen only the first of a queue, so it cannot
know whether all will fit.

## Fix

The queue's cause says when a skip has stopped. The command watches the queue until the skipped messages have left it. If
they stop, it fails, and says how many wait and how to make room. They go on by themselves once there is room.

## Test

`FullGroupTest.aSkipThatOutgrowsTheReserveSaysSo`, seen to fail without the fix, and `SkippedQueueTest` for the watching.

## Scripts

`skip-stops-halfway` passes, since the command now fails with the reason. With `CONTROL=1` the queue is freed.

## Cost

The command takes half a second or more. It cannot free a queue that outgrows the reserve: that would take more memory, or
lose messages.
