# Bug 43: a new group's late `rehome` took a moved shard from its owner

Found by the tester of suspected losses (a model).

## How it showed

A new group had missed a move and the removal of the shard's first group. After a deployment, no group had the shard.

## Cause

`DeployJob.rehome` took the shard for new, and gave it a home with a raised epoch. `Forwarding.merged` let that outrank the
owner's own word.

## Fix

A new group copies the homes before it takes any deployment (bug 60). `rehome` keeps the epoch, so any real move outranks it, and
`Forwarding` never gives away a shard that has moved here. `group remove` of another group is refused during `group add` (bug 90).

## Test

`ComingAndGoingGroupsTest.aNewGroupThatMissedAMoveAndARemovalLeavesTheShardWithItsOwner` was seen to fail on the code before these
fixes.

## Scripts

`late-rehome-orphans-shard` failed before, and passes by the refusal of the removal, also with `CONTROL=1`. The test makes the
removal all the same.

## Cost

None. Under cluster version 2 the epoch is raised as before, since groups that 0.2.0 leads must agree.
