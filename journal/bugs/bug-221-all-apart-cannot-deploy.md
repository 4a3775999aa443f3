# Bug 221: while every group was apart, `deploy` and `timers` were refused

Found by the tester of the earlier fixes (a model), and suspected after the fix of [bug 116](bug-116-forced-election-takes-back-changes.md).

## How it showed

Both groups needed a forced election, and one had lost a deployment. `status` asked for `deploy`, which said that no node was ready.

## Cause

These commands went only through a ready node, and no node of a group that is apart is ready.

## Fix

With no ready node, they go through a leader that is apart.

## Test

`GroupsApartTest`, seen to fail without the fix.

## Scripts

`all-apart-cannot-deploy` passes. So does `all-groups-apart-refuse-deploy`, which also cancels timers, and failed before.

## Cost

None.
