# 2480: A set of shared nodes vouched for its own old disks

Found by a tester (a model), in the simulator.

## How it showed

A cluster on one set of shared nodes grew by four groups on a new set. It was then stopped, and one set started on old copies of its volumes.
Groups of that set took updates at once, without those that they had acknowledged, though the other set had its latest disks.

## Cause

A group's witnesses were its neighbours by number. `init` deals groups to the sets in turn, but `group add` puts consecutive ones on the new set.

## Fix

Groups of the same set are witnesses only if there is no other set.

## Test

`WaitingGroupTest.aGrownClusterNoticesThatOneSetOfNodesWentBack`, and a planted bug.

## Cost

With two sets, neither restarts without the other, or consent. Three groups may have to remember a whole set.

## The rest of it

Idle groups still served on the old volumes, which is [bug 3402](bug-3402-idle-groups-on-old-volumes.md). Nodes of their own counted as independent on any host, which is [bug 3403](bug-3403-witnesses-share-the-hosts.md).
