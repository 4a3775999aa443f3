# Bug 352: a burst of updates of 150 ms outlasted its cause by just over 3 s

Found by the tester of the fixes to load (a model). The fix of [bug 259](bug-259-sustained-flood-refused-late.md) caused it.

## How it showed

Of 100 such updates sent at once, the last was refused after 2,915 to 3,128 ms.

## Cause

The limit of 2.7 s was checked only when the pace was measured, which was every second block, and the refusal then took a block more.

## Fix

`Admission` checks it after every cut, and refuses the updates that would pass it during the next one.

## Test

`AdmissionTest.aBurstOfSlowUpdatesEndsWithinThreeSeconds`. Its seven cases end within 2.81 s, and were seen to take 3.01 to 3.26 s without the fix.

## Scripts

`slow-burst-outlasts-three-seconds` passes, also with `CONTROL=1`.

## Since

The limit comes up to 200 ms sooner. With [sampling](../admitting-updates.md), a refusal no longer waits for a block, and a queue of under 32 updates is judged too.
