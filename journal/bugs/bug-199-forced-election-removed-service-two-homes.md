# Bug 199: after a forced election, a removed service had two homes when it returned

Found by the tester of the fixes to forced elections (a model).

## How it showed

A group lost a move of a shard, and the rollback that removed its service. When the service was deployed again, four increments of
one counter answered 1, 1, 2, 2.

## Cause

`Squaring` compared only the homes of deployed services' shards. Those of removed services keep their homes and rows too.

## Fix

`Squaring.placeRemoved` settles them by the same rule, and deletes the rows of those that left. Only a service's code can tell which
table is which shard's. So a group that has rows of the service, and must give up some of its shards but keep others, stays apart, and
`status` asks for a version that has the service.

## Test

`LostMajorityTest.aRemovedServiceHasOneHomeWhenItReturns` (a lost departure and a lost arrival) and
`aGroupThatKeepsPartOfARemovedServiceAsksForItsCode`. All were seen to fail without the fix.

## Scripts

`forced-election-removed-service-two-homes` passes, also with `CONTROL=1`.

## Cost

One more deployment, in the case above.
