# Bug 1810: long reads were refused for 30 s after a flood of updates

Found by a tester of the fixes (a model). The fix of [bug 1840](bug-1840-long-scans-starve-updates.md) caused it.

## How it showed

One group of shared nodes was flooded for 4 s, and then got 20 updates a second. From 4 s later, only 7,565 of another group's 12,001 long reads were answered.

## Cause

For 30 s after a refusal, a leader asked long reads to give way whenever it held trials. A light load of updates that each fill a block keeps trials going, though nothing waits.

## Fix

It asks only at the end of a trial in which it refused an update or, within those 30 s, at the end of one that an update has waited through.

## Test

`UpdatesFirstTest.readsReturnAfterAFloodThoughALightLoadGoesOn`, seen to fail without the fix. `rationing-outlasts-flood` passes with all 12,000 reads answered,
and `long-scans-starve-updates` with all 1,500 updates acknowledged.

## Cost

Long reads give way up to one trial later, which is about 200 ms.
