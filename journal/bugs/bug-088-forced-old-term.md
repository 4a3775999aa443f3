# Bug 88: after `force-election` a healthy group took no updates

Found by the tester of the operator's tools (a model).

## How it showed

Every node sent the group's updates to the leader of a term that the survivor had just used again.

## Cause

The survivor campaigned one above its own term, which the lost replicas had passed.

## Fix

A forced election leaps a million terms. A replica that leads, or knows no leader, also takes any later term that other
groups credit to its own.

## Test

`LostVotesTest.aForcedElectionDoesNotReuseATermOfTheLostReplicas` and
`ReturningReplicaTest.aLeaderThatHearsOfALaterTermFromOutsideIsElectedAboveIt`, seen to fail without the fix.

## Scripts

`forced-election-old-term` passes. With `CONTROL=1` it stopped once in its set-up on a saturated machine, and then passed.

## Cost

Terms are long numbers after a forced election or a `bootstrap`.
