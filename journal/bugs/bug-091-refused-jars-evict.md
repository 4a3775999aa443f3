# Bug 91: refused deployments deleted the jar that another group runs

Found by the tester of stress and limits (a model).

## How it showed

While two groups ran different versions, four refused deployments and a restart left reads across them `unavailable`.

## Cause

The jar was stored before the review, and each one pushed the oldest of three out.

## Fix

A refused deployment deletes the jar that it brought. Older jars go at an activation, or when more than two others wait with no
verdict.

## Test

`RacingCommandsTest.refusedDeploymentsLeaveTheJarThatAnotherGroupRuns` was seen to fail with the refused jar kept.

## Scripts

`refused-jars-evict` passes, also with `CONTROL=1`, but only because two deployments no longer part the groups. It also passed
once before the fix. The test parts them by hand.

## Cost

Up to two more jars for each application, after deployments whose nodes died.
