# Bug 253: after an interrupted `drop`, a service returned with a part of its timers

Found by the tester of the fixes to `drop` (a model).

## How it showed

A removed service had no rows, and 30 timers in three groups. One group died during the drop. `deploy` took the service back, and 6 timers ran.

## Cause

The round of bug 224 marked the service as dropped, which at once discards its messages and keeps out no deployment.

## Fix

That round leaves a mark that only keeps the service out (`Condemned`). It counts as dropped from the next round on, and a group takes its
mark away when it has finished. Until then `status` names the service, as it does a table that is half deleted.

## Test

`HalfDroppedTest.soItDoesWithItsTimers`, seen to fail without the fix. Its check of the warning in `status` was only seen to pass.

## Scripts

`half-drop-timers` passes, also with `CONTROL=1`.

## Cost

One small row while a drop is unfinished.
