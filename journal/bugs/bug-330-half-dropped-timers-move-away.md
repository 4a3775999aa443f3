# Bug 330: half-dropped timers moved to a new group, and their service returned with them

Suspected by a developer, and shown by a fixer (both models).

## How it showed

g0 died before the last round of a `drop`. Its shards moved to a new group, and it was removed. `deploy` took the service back, and 18 of its
30 timers ran.

## Cause

The mark of an unfinished drop (`Condemned`) stayed in g0, and went with it. The new group had copied from g0 that the service was not yet
dropped. A group that knows it as dropped refuses the deployment by itself.

## Fix

No shard leaves a group that has the mark. The refusal says to finish the drop. So a new group need not be told.

## Test

`HalfDroppedTest.noShardTakesItsTimersOutOfAGroupThatHasYetToDropThem`, seen to fail without the fix.

## Scripts

`half-dropped-timers-move-away` failed before, and passes, also with `CONTROL=1`.

## Cost

After an interrupted `drop`, moves out of a group wait until it is run again, which needs every group.
