# Bug 301: with one replica of three down, the leader's clocks alone fired timers early

Found by the checker of the promises (a model).

## How it showed

The leader's wall clock was 5 s ahead, and its clocks gained 0.9%. After a follower died, timers ran 9 ms earlier with each second.

## Cause

Where no majority agreed, the later wall clock vouched for a timer's time. The only other bound was the leader's monotonic clock, so both came from one node.

## Fix

A timer waits for a majority's clocks here too. Only a clock that has yet to reach a time which was vouched for is passed over, since that one is plainly wrong.
`cx.now()` loses a tenth while it is ahead of the rest. The first fix gave such a clock an offset, and caused bugs [315](bug-315-slow-clock-turns-time-back.md) and [319](bug-319-two-clocks-of-five-fire-timers.md).

## Test

`WallClockTest.norIsOneEarlyIfThatClockLeadsAndGains`, whose two cases were seen to fail without the fix. `norDoesAClockThatFallsBehindStopTheTimers` shows what is kept.

## Scripts

`one-clock-and-one-down-fire-timers` passes, and with `CONTROL=1`.

## Cost

While no majority agrees, a clock that falls behind slowly, or by under 3 s at once, may make timers as late as it is.
