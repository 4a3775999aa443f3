# Bug 331: a new group vouched for one that held a half-deployed service

Suspected by a developer, and shown by a fixer (both models).

## How it showed

Only g1 had activated a version with a new service. g2 was added from g0, and g3 later from g1. The service moved to g3, and g0 and g1 were removed.
`group remove g3` then succeeded while g3 was down, and an acknowledged row was gone.

## Cause

g0 had noted where that deployment might have put a shard (`PossibleHome`), but a new group did not copy those rows.

## Fix

They are part of its `Equipment`.

## Test

`ComingAndGoingGroupsTest.norDoesAGroupThatWasAddedSince`, seen to fail without the fix.

## Scripts

`new-group-misses-half-deployed-shard` failed before, and passes by the refusal, also with `CONTROL=1`.

## Cost

A group that copies such a note during a deployment's first round does not hear if that try is given up. The group that it names can then be
removed only while it runs, or once that shard is deployed.
