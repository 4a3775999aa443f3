# Bug 120: a resharding or a retirement began between a deployment's rounds

Found by the tester of suspected losses (a model), by reading.

## How it showed

In the simulator, a resharding that began just after a deployment made its second round fail in some groups.

## Cause

As for bugs 48 and 43: nothing held the first round's checks, and a late `rehome` invented an epoch.

## Fix

`Move.mustWait` keeps moves, reshardings and retirements out of a reserved group. A rehomed shard keeps its epoch, so a late one
names no group against its owner.

## Test

`RacingCommandsTest.aDeploymentThatMeetsAMoveOrAReshardingIsDoneOrRefused` was seen to fail with reservations never in force.

## Scripts

There is none.

## Cost

As for bug 48.
