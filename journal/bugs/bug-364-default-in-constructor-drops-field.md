# Bug 364: a row that reading changed lost its hidden fields, or swapped them

Found by the tester of the core (a model).

## How it showed

A constructor filled in a default for a new field. A row that was put back as it had been read then lost a removed `credit` in each of its
list's items. Two records that changed places kept each other's. An added `char` did the same with no constructor.

## Cause

If a row's value did not encode to its bytes again, only its outermost record was known as read. All others counted as made anew.

## Fix

`UnknownFields` then reads each stored part by itself, and pairs those that look alike, [from the top down](bug-376-sorted-row-swaps-hidden-fields.md).

## Test

`UnchangedRecordsTest.evenIfReadingARowChangesIt` and `andSoItIsTakenDuringARollback`, seen to fail without the fix.

## Scripts

`default-in-constructor-drops-field`, also with `ROLLBACK=1`.

## Cost

While an update meets hidden fields, such a row's constructors run once more for each level of records, within its budget. A record that its holder's
constructor remakes with other values counts as made anew, as do look-alikes of which it drops some.
