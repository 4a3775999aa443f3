# 2160: A group that had hardly run denied a call with no date

Left by the fixes of bug 56, and noted by their author (a model).

## How it showed

In the simulator, an update with an undated `Stillframe-Call` ran while another group was down. Once its receipt had expired, its
shard moved to that group, and settling gave `{"ran": false}`. A bar that such a young group made could also expire, or be lost,
while a try of its call was still taken.

## Cause

A group barred an undated call during its own first five minutes of running time, which it took for the cluster's age.

## Fix

The exception is deleted. Settling an undated call gives its reply, or says that the outcome stays unknown. A row with the
cluster's first stamp would have ended the denial, but not the late try.

## Test

`SettlementTest.notEvenInAGroupThatHasHardlyRun` and `aCallWithNoDateIsNeverSaidNotToRun` failed without the fix, and pass with it.
The other checks that settle calls now date them.

## Cost

What the clients of 0.4.0 met behind a proxy after a cluster's first five minutes, they now meet from its start.
