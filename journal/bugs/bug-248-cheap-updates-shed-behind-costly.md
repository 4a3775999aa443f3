# Bug 248: cheap updates behind under a second of costly ones were `overloaded`

Found by the tester of the fixes to load (a model). The fix of bug 213 caused it.

## How it showed

500 cheap updates came just behind 0.8 s of costly calls of the same method. Hundreds were refused, though there was no excess.

## Cause

`Admission` priced each waiting update at what those ahead of it had cost. Nothing but a run tells what an update costs.

## Fix

The updates that would be late first go ahead of the others that have not begun, for 100 ms. Only those that are then left are refused.

## Test

`AdmissionTest.cheapUpdatesBehindAShortBurstOfCostlyOnesAreServed`, seen to fail without the fix.

## Scripts

`cheap-updates-shed-behind-costly` passes, also with `CONTROL=1`. So does `update-burst-outlasts-cause`.

## Cost

Under overload, some updates run before others that came earlier, which no promise forbids.

## Since

A leader that had been 32 blocks behind for 300 ms still refused whatever arrived, however cheap. [Sampling](../admitting-updates.md) has replaced
the last chance, and a flood now shuts out only its own method. `AdmissionTest.aFloodOfOneMethodKeepsOutNoOtherAndWhatItLetsInIsPrompt` failed before.
