# Bug 2105: one group's flood refused another's long reads

## Cause

[The fix of bug 1840](bug-1840-long-scans-starve-updates.md) made every long read on a node give way to any of its groups that refused updates.

## Fix

Scans starve updates through the collector, whichever group they read. A read that only computes takes one slow lane at most. So a read keeps its place if, when it proves long, it has had under 256 KiB of rows
and has entered no group that is behind. To keep one `Precedence` for each group would have let one group's scans starve another's updates.

## Test

`UpdatesFirstTest.p8AnotherGroupOfASharedNodeLosesOnlyItsReadsOfManyRows`, with a planted bug for each half.

## Scripts

`busy-group-refuses-others-reads` refused 0 of 1,501 reads. `long-scans-starve-updates` needs 1,350 acknowledged updates. Its first run, on a very busy machine, failed with 1,321. In two pairs of runs in turn it then
had 1,428 and 1,418 before the fix, and 1,422 and 1,425 after.

## Cost

Another group's reads of many rows still give way. A read that computes first, and scans only afterwards, does not.
