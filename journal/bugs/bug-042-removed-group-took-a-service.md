# Bug 42: `group remove` threw away a rolled-back service's rows and messages

Found by the tester of moves, resharding and growth (a model).

## How it showed

A stopped group that listed no shard was removed. A service that returned had lost its rows, its queue stood still, or its new
messages were taken for old ones. A second `group remove` did the same to a service that had been placed in the retiring group
meanwhile.

## Cause

For a group that was down, the command asked only about deployed shards. `Retirement` checked emptiness once, and `Review` judged
a new service's place before `rehome` had chosen it.

## Fix

One test, in `Retirement`, covers the homes of deployed and removed services, and runs at every request. For a group that cannot
be asked, every other leader runs it and *writes the group off* for the epoch. `DeployJob` rehomes before its review.

## Test

`ComingAndGoingGroupsTest.nobodyWritesOffAGroupInWhichARemovedServiceLay` was seen to fail without the test of removed services,
and `aServiceWhoseTurnFallsOnARemovedGroupIsNotPutInOneThatIsRetiring` with the review before the rehoming.

## Scripts

`remove-down-group-loses-rows`, `remove-down-group-loses-messages` and `retiring-group-gets-a-service` failed before, and pass by
refusals, also with `CONTROL=1`. `UnfinishedChangesTest` shows that an empty group is still removed while it is down.

## Cost

A group in which a removed service lay, even a dropped one, goes only after a version with that service has been deployed and the
service moved. One new row and one new command.
