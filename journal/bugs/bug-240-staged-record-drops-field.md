# Bug 240: after a rollback, a record that had been staged earlier overwrote a hidden field

Found by the tester of the fixes to hidden fields (a model).

## How it showed

The old version put a changed user in a table of pending edits, and a later update put that row over the user. Both were
acknowledged, and a credit of 500 became 0.

## Cause

Only the records that an update itself had made could put a hidden value in doubt. One that it had read from a row was trusted to be
whole, though the old version may have made it in an earlier update.

## Fix

A stored record that lacks a hidden field says nothing about it, since a zero is not stored either. So `HiddenValues` refuses an update
that brings such a record to a place which the value has left, or to any new place while the value is gone. To shift the items of a
list brings nothing.

## Test

`HiddenFieldsTest.soIsOneThatMayHaveBeenRemadeEarlier`, whose four cases were seen to fail without the fix.
`recordsWithAndWithoutThemMayShareAListThatShrinksOrMoves` shows what is still taken.

## Scripts

`staged-record-drops-field` passes: the second update is refused, and the credit stays. Its control passes, and so do the scripts of
bugs 10, 146, 216 and 217.

## Cost

After a rollback, an update cannot swap a record that has a hidden value with one in which that is zero.
