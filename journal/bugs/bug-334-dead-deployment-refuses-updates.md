# Bug 334: the fence of a dead deployment refused the updates of the next version

Found by a fixer (a model), while trying what bug 234 had left.

## How it showed

The deploying node died in the first round. Another version was then deployed, with other types for the same new field and handler. Its updates
were `unavailable` for 53 s, since "a version is being deployed".

## Cause

An activation left other releases' fences up until they lapsed, after 65 s, in case their deployments went on.

## Fix

From cluster version 3 an activation holds the group's reservation, so no other deployment is between its rounds there. It takes down every
fence of its application. A deployment that is still reading rows raises its own again, and reads them anew.

## Test

`InterruptedCommandsTest.theFenceOfADeadDeploymentEndsWithTheNextOne`, seen to fail without the fix.

## Scripts

`dead-deployment-refuses-updates` failed before, and passes, also with `CONTROL=1`.

## Cost

None.
