# Bug 46: two commands at once ended the wrong nodes

Found by an earlier tester (a model).

## How it showed

Two removals from two copies of the folder left no copy that described a whole cluster.

## Cause

Each node took whichever change for an epoch reached it first.

## Fix

A command proposes its change to the lowest group, whose log takes one for each epoch (`EpochRegister`). The loser changes
nothing.

## Test

`RacingOperatorsTest.theFirstChangeStandsThoughItsLeaderLosesItsDisk`, seen to fail when a second change may take an epoch.

## Scripts

`two-copies` passes. It has no control.

## Cost

A change needs a leader in the first group, and cluster version 3.
