# Bug 315: `cx.now()` stepped back 2 s when one clock was behind and a node died

Found by the tester of the fixes to queues and clocks (a model). The first fix of bug 301 caused it.
[Bug 319](bug-319-two-clocks-of-five-fire-timers.md) had the same cause.

## How it showed

A follower's clock was an hour behind, and the other follower died. Two updates in a row then saw times 1.9 s apart, in the wrong order.

## Cause

A clock that was behind got an offset from the last agreed time, which was two rounds old, and the time was set back to that.

## Fix

There are no offsets. A clock is judged by the most that it can show now, and one that is behind is passed over. The time is slowed, and never set back.

## Test

`WallClockTest.norDoesOneThatWasBehindAllAlongTurnTheTimeBack`, seen to fail with the first fix.

## Scripts

`slow-clock-turns-time-back` passes, and with `CONTROL=1`.

## Cost

See bug 301.
