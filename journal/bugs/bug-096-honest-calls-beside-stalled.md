# Bug 96: honest calls failed on a cold node, beside a stalled read, and after a leader's death

Found by an earlier tester (a model).

## How it showed

On 0.2.0 they got `over_budget`, which clients never retry. That code is now given only to a call that has itself used the
processor time. What remained: once three calls of a method had hung in the JDK, a node refused every call of it as
`overloaded`, however small its argument.

## Cause

The ban that keeps one method from taking every thread did not tell the lanes apart. Calls that hang in work which the budget
charges for are stopped before it on an ordinary lane, and hang only on the slow one.

## Fix

A stall on the slow lane counts only against calls that get there. Those that end within an ordinary lane's million steps go on.

A method is still banned whole if three of its calls hang on ordinary lanes, in work that the budget misses. Nothing can tell
its next call from those without running it, and each wrong guess costs a thread for good.

## Test

`SlowLaneTest.longCallsThatHangKeepOutOnlyOtherLongOnes`, which was seen to fail without the fix. `StalledReadsTest` has the
cold node and the blame.

## Scripts

`beside-stalled`, `cold-read`, `leader-dies-over-budget` and `relayed-stalls` pass.

## Cost

One method can keep six threads in the place of three, which is still below the eight at which a node restarts.
