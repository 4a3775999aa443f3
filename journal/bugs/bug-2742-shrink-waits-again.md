# Bug 2742: a shrink waits for old reads again under each new controller

Found by random seed 1248 at `62ba3239`, and again by 4010181 at `c2651907`. It cost only time.

## Cause

Before the majority gets smaller, the controller waits about 10 s for the reads that began before the wish. `Dating` keeps the start of that wait in memory.
A shrink from 5 replicas to 1 took the vote from the first group's leader, so its successor waited again, and the run's 30 s were over.

## Fix

To skip the wait once a step is agreed is unsafe, since that step may be an earlier wish's. So a `Step` now names its wish, and the wait is skipped only after one of the wish's own.
No release has stored that row. A controller that takes over before the first step still begins the wait again.

## Test

`ControllerTest.aNewControllerDoesNotWaitForTheSameReadsAgain` fails without the fix. `aWishThatTakesAnothersPlaceWaitsForItsOwnReads` guards the other side.
