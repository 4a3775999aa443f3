# Bug 119: an old verdict admitted a deployment that could not read newer rows

Found by a reader of the code (a model).

## How it showed

It was only suspected. In the simulator, under cluster version 2, a check ended after its deployment had given up. A row that the
new constructor refuses was then stored, and the next deployment of that jar took the old verdict.

## Cause

A verdict was kept for ten minutes. Under cluster version 3 it counts only behind the [fence](bug-011-rollout-row.md) that it
began with, but under 2 there was no fence.

## Fix

The fence goes up under both versions, and the time limit is deleted: a verdict holds exactly as long as its fence has stood.

## Test

`StaleVerdictTest.aVerdictThatCameTooLateAdmitsNoLaterDeployment`. Without the fix it was seen to fail under cluster version 2,
and to pass under 3.

## Scripts

It has no script, and was not run on real processes.

## Cost

Under cluster version 2 a refused deployment cannot take down other groups' fences. For up to 65 s they refuse the updates that it
could not have read.
