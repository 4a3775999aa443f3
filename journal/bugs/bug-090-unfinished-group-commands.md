# Bug 90: `group add` could be neither finished nor undone, and `group remove` barred a group in silence

Found by the tester of moves, resharding and growth (a model).

## How it showed

`group add --count 2` could not be undone while its nodes were down. After two deployments it could not finish. `reader remove`
during it put a dead group into the cluster. An interrupted `group remove` left the group taking no shards, and `status` said
nothing.

## Cause

`Growth` wanted a leader in every group of the file, and took any removal for the opposite of whatever was unfinished. A new group
was equipped by an ordinary deployment, which judged a leap over two versions. Nothing reported a retirement.

## Fix

The groups that answer vouch for all that do not (bug 42). Only the removal of what an unfinished command adds is admitted, and
the file goes on naming the rest. A new group copies the shared rows (bug 60). Leaders warn of a group that is being removed, and
any other change ends that.

## Test

`UnfinishedChangesTest.anAdditionOfTwoGroupsAdmitsOnlyItsOwnUndoing` was seen to fail on the code before, and
`ComingAndGoingGroupsTest.aNewGroupTakesOverAllThatDeploymentsDidWhileItWaited` without the copy. That class also checks the
warning.

## Scripts

`group-add-cannot-be-undone`, `group-add-misses-two-deployments`, `reader-remove-forgets-group-add` and
`interrupted-group-remove-is-hidden` failed before, and pass, also with `CONTROL=1`.

## Cost

During an unfinished addition, other removals are refused.
