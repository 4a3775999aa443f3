# Bug 333: an interrupted `group remove` of 0.2.0 outlived a restore

Suspected by a developer, and shown by a fixer (both models).

## How it showed

In the restored cluster, a move to that group was refused, "since g2 is being removed".

## Cause

A restore ended the retirements of all earlier epochs, and one of 0.2.0 names none.

## Fix

It ends every one (`Retirement.forget`).

## Test

`RestorationTest.aRemovalThatTheLastReleaseBeganEnds`, seen to fail without the fix.

## Scripts

`old-group-remove-outlives-restore` failed before, and passes, also with `CONTROL=1`.

## Cost

None.
