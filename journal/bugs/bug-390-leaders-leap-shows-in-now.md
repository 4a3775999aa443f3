# Bug 390: a leap of the leader's own clock put `cx.now()` as far ahead

Found by the fixer of bug 323 (a model), while checking that fix with the leap at the leader.

## How it showed

The leader's monotonic clock leapt by 600 ms, alone or with its wall clock. Updates and reads then saw a time 443 to 668 ms ahead of the other clocks, until the next poll.

## Cause

Between polls, which are a second apart, the leader's time runs with its monotonic clock. The stamps leapt with it, so no correction seemed due.

## Fix

A leap looks like a stall. After over 300 ms between two turns, a leader polls at once, and cuts no block until the voters of the last round have answered, or 150 ms have passed (`ClockRecheck`).
The turn that ends such a wait begins no other, so a leader whose turns are all slow still cuts blocks.

What is left, by argument: a leap still shows until the answers come if they take over 150 ms, if it falls into such a wait, or in a group of one replica. If both clocks leap and the voters that are up disagree, nobody can tell which is right.

None of that can make a timer early, by the code. `BlockTime` lets timers fall due only up to `AgreedTime.vouched`, which is a reading that a majority's wall
clocks have already shown, and which does not run on with the leader's monotonic clock or with the stamps. A timer that is set from a `cx.now()` that is ahead
is only later. Order, frames and the lifetime of keys do not use `cx.now()`. The same holds for what is left of [bug 18](bug-018-one-wrong-clock.md), except
that a group of one replica has only its own wall clock to vouch.

## Test

`CorrectedTimeTest.norDoesALeapOfTheLeadersOwnClocksShowInAnUpdate`, whose two cases were seen to fail without the fix.

## Scripts

`leaders-leap-shows-in-now` passes, and with `CONTROL=1`.

## Cost

After a stall of over 300 ms, a leader's next block waits for a round trip to its voters, and 150 ms at most. Cluster version 2 is unchanged.
