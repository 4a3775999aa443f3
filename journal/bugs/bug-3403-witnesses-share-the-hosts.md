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

A group may have fewer witnesses. If only two are left it needs both, and a witness answers only with all its replicas. So after a whole restart, one node that stays down can stop groups on other hosts, until it starts or an operator consents.

This entry first said only that neither of two sets of hosts restarts without the other. A tester (a model) then showed the rest, with four groups of three on six hosts: one missing node of twelve stops three groups, and on 0.6.0 only its own.
That is open bug 3932, and `one-node-down-stops-three-groups` shows it. A majority of whole disks might answer as a witness, as it already clears its neighbours, but that was not tried.
