# Bug 101: after `group remove`, commands failed and groups were miscounted

Found by an earlier tester (a model).

## How it showed

`messages list` and `retry` always failed, the no-leader alert always fired, and `backup` counted the group that had gone.

## Cause

`Topology.groups()` was the bound on groups' numbers, and was taken for their count.

## Fix

It is split into `groupCount`, `groupNumbers` and `groupBound`. `LayeringTest` lists who may ask for the last outside the core.

## Test

`GrowthTest.devStartsAndStopsTheNodesOfNewReadersAndGroups` was seen to fail with `MessageAdmin` going by the bound again. It also checks
`backup` and the metric.

## Scripts

`messages-removed-group` passes. It has no control.

## Cost

None.
