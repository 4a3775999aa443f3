# Bug 324: one node's clocks and a failover made timers early

Found by the second checker of the promises (a model). It is a gap in the fix of bug 301.

## How it showed

A follower's wall clock was 5 s ahead, its monotonic clock leapt, and the leader died. Timers ran 0.5 to 0.7 s early.

## Cause

The new leader took the last block's time, which bug 323 had put ahead, as proof that the right clock was behind.

## Fix

A clock must be 1.5 s behind that time to be passed over, which is more than the time can be ahead.

## Test

`WallClockTest.aNewLeadersGuessPassesOverNoRightClock`, seen to fail without the fix.

## Scripts

`failover-in-doubt-fires-timers` passes, and with `CONTROL=1`.

## Cost

After such a failover, a clock that is behind by less makes timers as late.
