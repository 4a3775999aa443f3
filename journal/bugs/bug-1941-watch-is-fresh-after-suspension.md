# 1941: A watch called an old frame fresh after a suspension

Found by seed 700342 of the simulator at `1cf55d60`, and traced by a fixer (a model). It was not shown on real processes.

## How it showed

A machine was suspended for 1.3 s, and its wall clock showed that. It then called a frame from before fresh, with a limit of 1 s.

## Cause

A watch looked for signs of a suspension only when it began to choose a frame. It counted the frame's remaining time on the monotonic
clock, which had stood still.

## Fix

If a clock has jumped since the choice began, the event claims no freshness. The next one follows at once. A step of under 100 ms in the
middle of a choice is still not counted.

## Test

`WatchTest.aFrameChosenBeforeASuspensionIsNotCalledFreshAfterIt` failed without the fix, and passes with it.

## Cost

After a jump of a node's clock, a watcher may be told for a moment that it is stale.
