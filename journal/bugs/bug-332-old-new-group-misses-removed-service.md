# Bug 332: a group that 0.2.0 added vouched for one that kept a removed service

Suspected by a developer, and shown by a fixer (both models).

## How it showed

g1 kept the rows of a removed service, and g2, which 0.2.0 had added since, was the only other group. `group remove g1` succeeded, and the rows
were gone.

It takes a race. The lowest group knows every removed service that can lie in the others, and it must answer just before and after the command asks
who is up. With g1 down, or cut off throughout, nothing was removed. It showed when g1's port closed for the 3 s in between.

## Cause

0.2.0 told a new group nothing of removed services. The first group does offer its `Equipment` to every added group, but one that ran took none.

## Fix

Such a group now takes the removed services that it has never known, unless it runs them. That happens within a second of `upgrade`, and whenever the
first group has a new leader.

## Test

`ComingAndGoingGroupsTest.aGroupThatRunsIsToldOfRemovedServicesButTakesNoneOfItsOwnForOne`, seen to fail without the fix.

## Scripts

`old-new-group-misses-removed-service` failed before, and passes by the refusal, also with `CONTROL=1`.

## Cost

None.
