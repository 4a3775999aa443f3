# Bug 580: the refusals after a half-done erasure led in a circle

Found by the simulator, with seed 43000292.

## How it showed

A rollback with `--erase` switched three groups. The fourth switched late, after its fence had lapsed and its old code had stored an enum constant
that the rollback's jar lacks, so it refused. The newer jar was then [refused](bug-530-half-erased-field-returns.md) with the advice to repeat the
rollback, and the rollback was refused for the constant, with no advice.

## Cause

Both refusals are right. But the advice took it that a jar which every group has once accepted will be accepted again.

## Fix

The refusal also names a jar that does not depend on that: the refused one, built without the erased fields, and deployed with the same `--erase`.
The simulator's operator does so once the first advice has been refused.

| Other option | Against it |
|---|---|
| Accept the newer jar | Only some rows would have their old values |
| Keep the fence up until the deployment is repeated | Updates would be refused for as long as nobody does that |
| Let the newer jar erase a field that it has | Its updates would have to tell old values from new ones during the sweep |

## Test

`StoredFieldsTest.anErasureWhoseJarNoLongerFitsIsFinishedByTheNewerJarWithoutTheField` follows the advice to the field's return.

## Cost

The way out needs a build, and the groups run different versions until then.
