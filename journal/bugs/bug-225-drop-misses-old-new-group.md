# Bug 225: a dropped service's timers survived in a group that had never known it

Found by the tester of the operator's tools (a model).

## How it showed

A group had been added under 0.2.0, or had missed the deployment of the service. The sender moved there. `drop` reported success, and the
timer ran when the service returned.

## Cause

Only groups that listed the service as removed cleared its mail.

## Fix

The first round of `drop` gathers what each group lists, and the round that marks it tells the others.

## Test

`DroppedServiceTest.aGroupThatNeverKnewTheServiceDropsItsTimersToo`, seen to fail without the fix.

## Scripts

`drop-misses-old-new-group` passes, also with `CONTROL=1`. So does `undone-deployment-forgotten` with `DROP=1`.

## Cost

None beyond that of [bug 224](bug-224-half-drop-returns.md).
