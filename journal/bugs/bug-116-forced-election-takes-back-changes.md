# Bug 116: a forced election took back a move's target, a resharding or a deployment, and issued ids again

Suspected from the code by the tester of the operator's tools (a model).

## How it showed

In the simulator. It was not tried on real processes.

## Cause

That of [bug 44](bug-044-forced-election-goes-on-losing.md): nothing compared a group whose history had gone back with the others.

## Fix

Before such a group serves again:

- It takes a shard that the others say is its own, empty. If the source has lost the move too, the source keeps it (`Ownership`).
- It undoes an open resharding, and repeats alone each one that the others have finished (`LostReshardings`).
- It waits until it runs what another group runs. `status` says to deploy again, which it still takes.
- Its count of ids leaps, as after a restore (`Tally.leapOfIds`).

A resharding that cannot be repeated keeps the group apart, and `status` says why: no room for the copy, or a row that fits no shard.
For the second there is no way back but an earlier backup.

## Test

`LostMajorityTest`, whose cases of an arrival, a resharding, a deployment and ids were seen to fail with no group ever kept apart.
It also cuts a move and a resharding at several moments.

## Scripts

There are none.

## Cost

As for bug 44.
