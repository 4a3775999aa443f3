# 2122: A watch stepped back, and stopped its replica

Found by market seed 3527, run by a fixer (a model) just before the fix of bug 2120. It was not shown on real processes.

## How it showed

Two groups changed their timekeepers one after the other. A replica then failed the assertion that a stream never goes back.

## Cause

A stream that would have to wait with its token chooses a frame without it, if that is no earlier. After the run, that choice could still
step down to the last frame that is in order, which lay below the token.

## Fix

Such a choice keeps the token's frame as its lowest (`Choice.beginsFrom`).

## Test

`VouchingTest.aStreamThatOmitsItsTokenNeverStepsBelowIt` failed without that bound, and passes with it. Forty seeded scenarios with lags
and pauses did not show the bug, so no test has a whole stream meet it.

## Cost

None. The stream waits for a frame that is in order.
