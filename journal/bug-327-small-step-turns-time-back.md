# Bug 327: a small step back of the wall clocks turned a read's `cx.now()` back

Found by the tester of the last fixes (a model). The fix of bug 323 caused it.

## How it showed

All clocks were set back by 800 ms. Reads of an idle group then saw the time go back by 25 to 90 ms.

## Cause

The time stood still at the last block's, though reads since had told more.

## Fix

It stands still at up to 250 ms past the last block's.

## Test

`SkewTest`, seen to fail without the fix.

## Scripts

`small-step-turns-time-back` passes, and with `CONTROL=1`.

## Cost

If the time was ahead already, a leap of the stamps can add 250 ms to that for a moment.
