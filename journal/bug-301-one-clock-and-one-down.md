# Bug 301: with one replica of three down, the leader's clocks alone fired timers early

Found by the checker of the promises (a model).

## How it showed

The leader's wall clock was 5 s ahead, and its clocks gained 0.9%. After a follower died, timers ran 9 ms earlier with each second.

## Cause

Where no majority agreed, the later wall clock vouched for a timer's time. The only other bound was the leader's monotonic clock, so both came from one node.

## Fix

`VouchedTime` goes on from the last time that a majority agreed on, and only as far as a majority's clocks have advanced since. A clock that shows less
counts as if it had been set to that time, so it stops no timer. `cx.now()` is held to the same.

## Test

`WallClockTest.norIsOneEarlyIfThatClockLeadsAndGains`, whose two cases were seen to fail without the fix. `norDoesAClockThatFallsBehindStopTheTimers` shows what is kept.

## Scripts

`one-clock-and-one-down-fire-timers` passes, and with `CONTROL=1`.

## Cost

While no majority agrees, the time runs as slowly as the slowest clock that is needed, and is up to a second late for each step back of one.
