# 1426: A group of one that started alone with a slow clock lost new rows

Found by the tester of the fixes to time (a model).

## How it showed

Its `cx.now()` fell by two hours. Rows that it then took, with an hour to live, were deleted 19 s after the other clocks returned.

## Cause

It took its own clock's time even where its log showed a later one. The fix of bug 1361 covered only fast clocks.

## Fix

Until a majority agrees, the time stays within a second of what has surely come. It can still be behind by the downtime, which
nothing on the node can show.

## Test

`WallClockTest.aGroupOfOneThatStartsAloneWithASlowClockSetsNoTimerInThePast` failed without the fix, and passes with it. The
script is `slow-clock-at-start-expires-rows`.

## Cost

None.
