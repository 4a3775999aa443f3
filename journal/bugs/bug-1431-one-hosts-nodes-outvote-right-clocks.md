# 1431: One host's nodes outvoted two right clocks

Found by the tester of the second fixes (a model).

## How it showed

As bug 1427, with a node for each group. One host of three went two hours ahead, and a group deleted rows that had an hour to
live.

## Cause

Where the list of groups wraps, three of the five voters that a sole voter asks were on one host.

## Fix

It asks nine. That is enough wherever groups take three or more hosts in turn, as `init` has them do. The core knows no hosts, so
a placement by hand can still give one host five of the nine.

## Test

`WallClockTest.theNodesOfOneHostInThreeOutvoteNoGroupOfOne` failed without the fix, and passes with it. The script is
`one-hosts-nodes-outvote-right-clocks`.

## Cost

A sole voter asks up to four more nodes each second.
