# Bug 259: under a lasting flood of costly updates, some refusals took 1 to 2 s

Found by the checker of the promises (a model). The fix of bug 213 caused it.

## How it showed

800 clients kept sending updates of 10 ms. 133 of 14,805 refusals came after over 1 s.

## Cause

`Admission` kept 2 s of updates, and judged them all again at each measurement of the pace, so every dip shed some that had waited long.
The cut that refused them also counted as one that had caught up. That opened the door to the flood again, and kept the queue at its limit.

## Fix

The pace, now measured every 200 ms, refuses only an update that is under 650 ms old, or that it has not judged before. An older one is refused only
once it has really waited 2.7 s. A cut that refuses does not open the door. See also [bug 248](bug-248-cheap-updates-shed-behind-costly.md).

## Test

`AdmissionTest.aDipOfThePaceRefusesNoUpdateLate`, seen to fail without the fix. `aLastingFloodIsRefusedAtOnceAndTheRestServed` and
`aQueueThatWasMisjudgedEndsWithinThreeSeconds` hold the other sides.

## Scripts

`sustained-flood-refused-late` passes, with 0 of 25,305 late, and with `CONTROL=1`. So does `update-burst-outlasts-cause`.

## Cost

If the pace falls by a third and stays there, as when costly updates wait behind over 650 ms of cheaper ones, the excess is refused after 2.7 to 3 s.

## The second fix

That cost broke P11, and `excess-refused-late` showed refusals after up to 2,815 ms. The pace was that of the queue's front, which says nothing of its back.
The leader now [runs a random sample](../admitting-updates.md) before it judges. The script passes, with 0 of 170 refusals after over 1 s, and the slowest after 830 ms.
