# Bug 215: after a rollback, a copy under another key of a map hid the loss of hidden fields

Found by the tester of the last fixes (a model).

## How it showed

The old version stored a map with changed lines under `live`, and the old lines under `undo`. That was acknowledged, and the live
line's `deposit` became 0. 0.3.0 kept it, so this round's fixes to hidden fields caused it.

## Cause

The fix of bug 207 took all the keys of a map for one place.

## Fix

`HiddenValues` gives each key a place of its own. The items of a list still share one, which is bug 217.

## Test

`HiddenFieldsTest.aRecordThatMayBeAnOldOneRemadeIsRefused`, the case `keep`, seen to fail without the fix.

## Scripts

`kept-field-lost-beside-map-copy` passes, also with `CONTROL=1`: the update is refused, and the deposit stays.

## Cost

After a rollback, an update cannot both move such a record to another key and make a new one of its type.
