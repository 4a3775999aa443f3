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

## What remains

That breaks P11, as does the remainder of [bug 352](bug-352-slow-burst-outlasts-three-seconds.md). The fixer of load (a model) showed both with
`excess-refused-late`, where refusals took up to 2,815 ms. With `CONTROL=1` it passes, though a burst of equal updates had refusals of up to 811 ms on two
busy cores, where the manual says about 300.

Nothing but a run tells what an update costs, so a leader can promise an early refusal only if it keeps no update for longer. That was tried in the
simulator, with a limit of 300 ms in place of 2.7 s. It refused bursts that fit, which is bug 248 again, and three tests of `AdmissionTest` failed.
