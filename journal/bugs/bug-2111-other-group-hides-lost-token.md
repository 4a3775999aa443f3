# 2111: After every group lost a deployment, a node of another group than the service's said `not_found`

Left by the fix of bug 1803, whose fixer (a model) found it by reading. It was shown in the simulator, and not on real processes.

## How it showed

Both groups lost a deployment. A client called a lost method with a lost token, at a node whose group had no shard of the service. It
got `not_found`, and did not hear that its updates were lost.

## Cause

Since bug 1633, such a node does not hold a refused call against its own group's loss, which mostly has nothing to do with it.

## Fix

A group that rejoins marks the part of its lost time whose tokens all other groups refuse too. A refused call is always held against that.

## Test

`LostCodeTest.alsoAtAnotherGroupsNodeIfAllHaveLostIt` fails without the fix, and passes with it.

## Cost

Eight bytes for such a time.

## A group that is added later

It now copies the mark. A node also asks the groups about [a token from before its start](../forgotten-histories.md), which mostly refuses it first. `LostEverywhereTest` shows it,
and that a follower of the lost table gets `bad_token`.
