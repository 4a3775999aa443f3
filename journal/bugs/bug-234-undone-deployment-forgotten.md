# Bug 234: a group that had missed a deployment guarded nothing that it had left

Found by the tester of the operator's tools (a model).

## How it showed

A group was down for the second round of a deployment, which was then rolled back. A shard with a timer for that version's
`pay(Integer)` moved there. A version with `pay(Double)` was taken, and the timer paid -6.08E250.

## Cause

A group recorded a release's types only when it replaced that release itself.

## Fix

Every group agrees to a release before any runs it, so each records it then (`Offers`). Its types count from that moment, and it
becomes a past release at the next activation. A deployment that ends before its second round takes its offer back, unless an earlier
try had made it too. That holds wherever the bytes go, also to a group's failed messages.

If the deploying node dies before it can take an offer back, a version that never ran stays on record there, like one that ran and stored
nothing. In `dead-deployment-refuses-updates`, later versions with other types for its field and its handler were deployed and rolled back beside
their rows and timers. The record refused nothing, but the version's fence did: see [bug 334](bug-334-dead-deployment-refuses-updates.md).

## Test

`MissedDeploymentTest.itsTimersKeepTheirTypeAfterAMove`, seen to fail without the fix. `butAVersionThatWasRefusedElsewhereLeavesNoTrace`
shows the taking back.

## Scripts

`undone-deployment-forgotten` passes by the refusal, also with `CONTROL=1`. Its case `DROP=1` has another cause.

## Cost

One more row in each group during a deployment.
