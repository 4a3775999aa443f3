# Bug 83: reads that came through a voter escaped the limit on stalls

Found by an earlier tester (a model).

## How it showed

With `steps` raised, relayed calls of a method that hangs took thread after thread of a reader, which then restarted.

## Cause

Stalls were recorded where a client's read came in, which a relayed one does not pass.

## Fix

`Intake` is the one way into a lane, and asks the node's one record, `StalledCalls`, about every read and every update's reads.

## Test

`StalledReadsTest.oneMethodCannotTakeEveryThread` was seen to fail with relayed reads let past the record, which `ScriptedBugsTest` plants.
`StuckReadsTest` has the case on real processes.

## Scripts

`relayed-stalls` passes. It has no control.

## Cost

None.
