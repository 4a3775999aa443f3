# Bug 530: a field returned with old values in some groups

Found by the tester of [stored fields](../stored-fields.md), on real processes.

## How it showed

A deployment with `--erase User.credit` was cut short when only g1 had switched. The operator then deployed the jar with the credit again, and it
was accepted. Six users who had all had 500 now had `[500,0,0,0,500,0]`, and `status` had nothing left to say of it.

## Cause

Each group judged the field's return alone. One had erased every value, and the other had never heard of the erasure, so both agreed.

## Fix

A deployment is known in all groups by one stamp: that at which the last of them agreed to it. Each group notes which deployment erased each field, and which
it activated last, and reports both in the first round. A jar that has an erased field is refused while some group has activated nothing since before
that erasure. The refusal says to repeat the `--erase`.

| Other option | Against it |
|---|---|
| Refuse whenever the groups' erasures differ | They also differ after a *return* that was cut short. Erasing again would then delete new values |
| Have each group note the erasures that it has agreed to | A refused deployment must take that back, which may fail. A group that has lost its majority may lack the note |
| Finish the erasure in the other groups unasked | A command without `--erase` would delete data |

## Test

`StoredFieldsTest.norWhileOneGroupHasErasedItAndAnotherHasNot`, which failed before, with a bug planted in `FieldBugs`, and `butAReturnThatWasCutShortIsSimplyRepeated`.

## Scripts

`half-erased-field-returns`.

## Cost

Eight bytes for each erasure. The values that the other groups still hold can only be read, or kept in a backup: no jar can carry them on.
