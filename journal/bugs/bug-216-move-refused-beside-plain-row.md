# Bug 216: after a rollback, a move was refused beside a row with no hidden field

Found by the tester of the last fixes (a model).

## How it showed

The old version moved a cart's lines as they were, and lowered the count in a row of the stock. That was a `service_error` if the
stock's row had no hidden field.

## Cause

`UnknownFields.restore` did not parse such a row, so the record that replaced it counted as one in a new place.

## Fix

While a rollback's fields are guarded, every row that is overwritten is a place.

## Test

`HiddenFieldsTest.aRecordMayMoveWhileAnotherIsChangedInItsPlace`, seen to fail without the fix.

## Scripts

`move-refused-beside-plain-row` passes, also with `CONTROL=1`.

## Cost

After a rollback, each `put` parses the row that it replaces.
