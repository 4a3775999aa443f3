# Bug 93: a slow link to a reader starved an update that stayed in its group

Found by an earlier tester (a model).

## How it showed

With an unrelated group cut off and 80 ms to the reader, 30 of 30 updates of a hot key got `conflict`. Seed 24047631 showed it first.

## Cause

Others stop waiting for a claim whose reads may await a silent group. A leader cannot see what a reader waits for, so any slow read there
counted as one.

## Fix

While any group is silent, a claimant's reads run on the leader, which sees the groups that they wait for.

## Test

`UnrelatedSilenceTest.updatesInsideOneGroupAreNotStarved` was seen to fail with that undone, which `ScriptedBugsTest` plants.

## Scripts

`slow-reader-starves-update` passes. It has no control.

## Cost

A leader runs those reads itself for as long as a group is silent.
