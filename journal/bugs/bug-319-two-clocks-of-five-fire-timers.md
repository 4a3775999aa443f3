# Bug 319: two wrong clocks of five made timers early

Found by the tester of the fixes to queues and clocks (a model). It is a gap in the first fix of [bug 301](bug-301-one-clock-and-one-down.md).

## How it showed

The wall clocks of the leader and a follower were 5 s ahead, and the leader's clocks gained 0.9%. After another follower died, timers ran early.

## Cause

A clock that was behind got an offset from the last agreed time. A reading that was only old got one too, so right clocks pushed each other ahead.

## Fix

That of [bug 315](bug-315-slow-clock-turns-time-back.md). There are no offsets, and a clock is judged by the most that it can show now.

## Test

`WallClockTest.norDoTwoOfFiveMakeOneEarly`, seen to fail with the first fix.

## Scripts

`two-clocks-of-five-fire-timers` passes, and with `CONTROL=1`.

## Cost

See bug 301.
