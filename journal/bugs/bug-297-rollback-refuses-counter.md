# Bug 297: after a rollback, an update that changed a row and sent its new record was refused

Found by `ClientsTest.anUpgradeARefusalAndARollbackFailNoRequest`. The fix of bug 266 caused it.

## How it showed

A counter that also sends its new value to another service was a `service_error` from the rollback on.

## Cause

Any record in a message counted as a staged copy of whatever the update had read.

## Fix

A message counts so only if the update leaves the row that it read alone.

## Test

That test, unchanged, and `HiddenFieldsTest.aRowMayBeChangedAndTheNewRecordSent`. Both were seen to fail without the fix.

## Scripts

It has none. Those of bugs 266 and 290 still pass.

## Cost

Such a message can carry a copy without the hidden field, as in open bug 294.
