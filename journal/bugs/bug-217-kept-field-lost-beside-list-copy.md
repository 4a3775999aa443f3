# Bug 217: after a rollback, a copy in the same list hid the loss of hidden fields

Found by the tester of the last fixes (a model).

## How it showed

The old version stored a list of lists with the changed lines first, and the old lines after them. That was acknowledged, and the
first line's `deposit` became 0.

## Cause

`HiddenValues` took all the items of a list for one place. Bugs 174, 207 and 215 were the same mistake for rows, fields and maps.

## Fix

A place is now a value's whole path, with its indexes, so no two values share one. The rule is that only its place tells which
old record a new one stands for, and an update is refused whenever something speaks against that:

- A hidden value is gone, and the update makes a record of its type.
- It has left its place, and the update makes such a record in a new place.
- A changed record takes it over, while the old one is also stored or sent as it is. This used to double the value, and to give it
  to a fresh record that replaced an archived one.

So after an update that makes a record in a new place, every hidden value of that type is at the path where it was.

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the cases `shift`, `stack` and `reuse`. All were seen to fail without
the fix.

## Scripts

`kept-field-lost-beside-list-copy` passes, also with `CONTROL=1`: the update is refused, and the deposit stays. The scripts of bugs
10, 143 to 146, 174, 207 and 215 pass.

## Cost

After a rollback, an update cannot insert an item before one that has hidden fields, since a changed copy looks the same. Nor can it
both change such a record and keep the old one in a history.
