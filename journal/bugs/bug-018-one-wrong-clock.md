# Bug 18: one wrong wall clock moved the cluster's time for good

Found by an earlier tester (a model).

## How it showed

One node of three was 8 hours ahead at a start, or for a moment. Every timer fired, and the time stayed ahead.

## Cause

Services saw the stamp, which follows the fastest clock, and `ClockSearch.settle` took the downtime from one node's wall clock.

## Fix

The time is the stamp plus a skew that each group's majority sets, as [the time of day](../time.md) tells.

Seed 51500350 still put a group of one replica 1,538 ms ahead. Its monotonic clock gained 1.6 s within a second while its links
were slow. It went by its slower clock only after hearing nobody for 1.2 s, but each slow answer counted as agreement, though it
bounded the time only by its round trip on the gaining clock. Now a sole replica whose two clocks part by 100 ms asks the others
at once, and goes by the slower unless they answer within 150 ms.

## Test

`WallClockTest`, whose scenarios were seen to fail with each of eight planted bugs named "Time: ...".
`StrayClockTest.slowAnswersDoNotVouchForASoleReplicasMonotonicClock` was seen to fail before the change to `ClockPoll`.

## Scripts

`clock-stays-wrong` and `clock-leaps` pass. They have no control.

## Cost

Two small messages a second for each follower, and one row. It begins at `stillframe upgrade`.

## What was left

It was suspected that a read's `cx.now()` could show a leap of another group's stamps. `stamp-leap-shows-in-read` restarts a group that
is cut off, with wall clocks 8 hours ahead, and then steps them again while it runs. With one wrong clock of three, and with all three,
no stamp leapt, and over 16,000 reads were each within 2 s. By the code, a stamp leaps only if a majority of some group's clocks is wrong as
it starts. That is outside what the promises assume, and so is one wrong clock among two groups of one replica, which was not tried.
