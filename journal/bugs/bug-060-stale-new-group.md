# Bug 60: a node said `not_found` of what is deployed

Found by the testers of suspected losses and of the operator's tools (models).

## How it showed

In a new group that had missed a deployment; for good after a restore from the middle of `group add`; and after `bootstrap` of a
group that had lost its disks while it had no shard.

## Cause

A new group judged by its founding state until the command deployed the newest release there. A restore declared it up to date.
`bootstrap` asked only about shards.

## Fix

A new group is marked, and answers `unavailable` for what it does not know. It takes no deployment, drop or shard until it has
copied the shared rows from the first group: releases, homes, jars, past releases and removed services (`Equipment`). The first
group's leader sends those unasked (`Outfitter`), so a restored group keeps its mark and is equipped too. `bootstrap` refuses once
any application is deployed, except for the groups of a `group add` that waits.

## Test

`GrowingTest.aNewGroupThatMissedALaterDeploymentDeniesNothingThatItAdded` was seen to fail without the mark, and
`ComingAndGoingGroupsTest.aNewGroupTakesOverAllThatDeploymentsDidWhileItWaited` without the copy.
`aGroupThatIsRestoredFromTheMiddleOfItsAdditionIsStillTakenForNew` and
`UnfinishedChangesTest.aGroupWithNoShardIsNotBootstrappedAgainButCanBeRemovedWhileItIsDown` were seen to fail on the code before.

## Scripts

`restore-keeps-stale-group` and `bootstrap-lost-group` failed before. They and `new-group-says-not-found` pass, also with
`CONTROL=1`. The first two pass by refusals: of the backup, since the new group has not joined, and of `bootstrap`.

## Cost

One command between nodes replaces two. A node that comes to lead the first group sends it once to each group that was ever added.
