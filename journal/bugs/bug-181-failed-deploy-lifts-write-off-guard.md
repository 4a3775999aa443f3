# Bug 181: a failed `deploy` let `group remove` lose a half-deployed service

Found by the tester of the fixes to changes of shape (a model).

## How it showed

Only g1 had activated a version with a new service, and acknowledged a row. While it was stopped, `group remove g1` was refused.
After a second `deploy`, which failed, it succeeded, and the row was gone.

## Cause

The other groups remembered the new service only in the lapsed reservation, which any later deployment or drop ended.

## Fix

Each new shard's `PossibleHome` is a row of its own. It stays until the group activates a release with that shard there, or the
try that noted it is abandoned in its first round. `Abandon` goes only to the groups that accepted that try. The refusal now says
to start the group.

## Test

`ComingAndGoingGroupsTest.nobodyWritesOffAGroupThatAloneMayRunANewServiceWhateverIsTriedMeanwhile` was seen to fail before.
`aDeploymentThatFailsInItsFirstRoundKeepsNoGroupFromBeingWrittenOff` holds the other side.

## Scripts

`failed-deploy-lifts-write-off-guard` passes by the refusal.

## Cost

New rows, and one more command after a failed first round. If a deployment is interrupted and never finished, a group that was to
get a shard by it can be removed only while it runs.

## A shard that has moved since

Suspected after that fix, and shown by `moved-half-deployed-shard-lost`: the half-deployed shard moved from g1 to g2, and g1 was removed.
g0's note still named g1, so g2 was removed while it was down, with an acknowledged row. A note now also stands for the group to which
its shard is known to have moved, and ends when a release with the shard there is activated. Two tests in `InterruptedCommandsTest`
were seen to fail before. The script passes by the refusal, also with `CONTROL=1`.
