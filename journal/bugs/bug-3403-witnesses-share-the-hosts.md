# 3403: Witnesses with nodes of their own shared their group's hosts

Found by reading, by the fixer of [bug 2480](bug-2480-witnesses-share-the-nodes.md) (a model). It had no script.

## How it showed

`group add` can put four groups on the same new hosts, with a node for each replica. The last has only the other three as its witnesses. When those hosts went back to a snapshot, it served without its later updates.

## Cause

Witnesses were chosen by their processes, and not by their hosts.

## Fix

From cluster version 7 on, a group whose majority is on this group's hosts is a witness only if all groups are. All nodes must choose alike, so earlier versions choose as before.
A new witness stores the last change that it has heard of in its next idle block.

## Test

`OldVolumesTest.groupsWithNodesOfTheirOwnHaveWitnessesOnOtherHosts`.

## Cost

With two sets of hosts, neither restarts without the other, or consent, as was already so for two sets of shared nodes.
