# Bug 263: `drop` reported success, and left the timers of a shard that was being handed over

Found by the tester of recent fixes (a model).

## How it showed

A `drop` during a move left 6 of 30 timers. They never ran, since `deploy` refused the service's return until another `drop`.

## Cause

A drop's reservation kept new moves out, but did not ask about one that had begun. A paused shard's timers are neither group's to change.

## Fix

A drop makes the check that a deployment does (`Rearrangements`), when it reserves a group and while it clears the mail.

## Test

`DroppedServiceTest.aDropDuringAMoveLeavesNoTimerOfTheShardThatMoves`, seen to fail without the fix.

## Scripts

`drop-misses-moving-shard` passes, also with `CONTROL=1`.

## Cost

`drop` is `unavailable` during a move or a resharding.
