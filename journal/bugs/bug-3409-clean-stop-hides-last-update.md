# 3409: A clean stop hid the last update from the witnesses

A part of [bug 24](../no-fix.md#24-disks-that-go-back-with-no-witness), which a reviewer of the known failures (a model) pointed out. It had no script.

## How it showed

A group took one update, and the cluster was stopped at once. The group then served on older copies of its disks.

## Cause

Witnesses store what they have heard four times a second, and a stopping leader handed over without doing so.

## Fix

A stopping leader that has heard something new makes one more block with it. Its followers may have gone by then, but its log is the longest, and so the one that answers at the next start.

## Test

`OldVolumesTest.witnessesThatStopCleanlyStoreWhatTheyHaveJustHeard`.

## Cost

A stopping leader hands over up to 50 ms later, and serves meanwhile.
