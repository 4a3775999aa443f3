# Bug 327: a small step back of the wall clocks turned a read's `cx.now()` back

Found by the tester of the last fixes (a model). The fix of bug 323 caused it.

## How it showed

All clocks were set back by 800 ms. Reads of an idle group then saw the time go back by 25 to 90 ms.

## Cause

The time stood still at the last block's, though reads since had told more.

## Fix

It first stood still at up to 250 ms past the last block's. Since the second fix of [bug 323](bug-323-stamp-leap-shows-in-now.md), a correction covers every frame after the last block, so no read tells more.

## Test

`CorrectedTimeTest.aSmallStepBackTurnsNoReadBack`, seen to fail with neither fix. It replaces a case of `SkewTest` that asserted the 250 ms.

## Scripts

`small-step-turns-time-back` passes, and with `CONTROL=1`.

## Cost

See bug 323.
