# Bug 600: after a pause, a group that was its own timekeeper ran no more updates

Found by the tester of the register (a model), with seeds whose faults aim at the timekeepers.

## How it showed

Two nodes held two groups of one replica. They were paused for 0.7 s under load, and after the third pause one group no longer answered
updates. In simulation it never did again, though it went on sealing empty blocks and said that it was ready.

## Cause

A leader goes alone once work has waited too long for its round, and at once probes the timekeepers. Where it is the only timekeeper, the
probe returns before the waiting work is started. So it began to enter the era again, found the same work overdue, and went alone again, without end.

## Fix

Going alone clears all the work that waits, whatever state the `OrderGate` is in when that work is started. This keeps the order, because the work
arrived before any round by which the leader enters later.

## Tests

`SealsTest.p8WorkThatHasOutwaitedItsRoundStartsThoughEveryProbeReturnsAtOnce` and the script `paused-timekeeper-stops-its-group` fail without the fix.
One seed in sixteen now has a second cluster that keeps losing its timekeepers.
