# 1328: A plain update failed on a state that never existed

Found by a tester of 0.4.0 (a model).

## How it showed

While another group moved folders about, 16 of 240 plain updates met a ring and failed as `over_budget`, and 12 accepted messages
never ran.

## Cause

A plain update ran on the stored values of lent rows, which are stale and come back one by one. It was compared with the loans
only after a refusal, a fence's verdict or a call had counted.

## Fix

Each plain run is compared with the loans before anything else. If it has read a row that is lent exclusively, it counts for
nothing, and the update waits in line.

## Test

`UncertainRunTest.neitherACallNorAMessageFailsOnALentRowsOldValue` was seen to fail without the fix, and to pass with it.

## Cost

Such an update starts its calls only once the row is back. The run that counts for nothing may still use up its steps.
