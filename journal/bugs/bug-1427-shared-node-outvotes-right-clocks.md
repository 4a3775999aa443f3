# 1427: One shared node's clock outvoted two right ones

Found by the tester of the fixes to time (a model).

## How it showed

Seven groups of one shared three nodes. One clock went two hours ahead, and two groups deleted rows that had an hour to live.

## Cause

A sole voter asked the next four groups, of which several could share one node.

## Fix

It asks one voter of each node.

## Test

`WallClockTest.aSharedNodesClockCountsOnce` failed without the fix, and passes with it. The script is
`shared-node-outvotes-right-clocks`.

## Cost

None.
