# Bug 10: after a rollback, the older version's write dropped the newer one's field, or gave it to another record

Found by an earlier tester (a model).

## How it showed

v2 added `credit`, and 500 was stored. After a rollback, one login wrote the row again, and v2 then read 0. From 0.3.0 on, updates carried
such fields along, and a new user who took an old one's row got that user's credit.

## Cause

Code ran on records whose fields it did not all know. It is the same for editing a record as for replacing it, so nothing could tell which was meant.

## Fix

[Running code knows every stored field](../stored-fields.md). The rollback is refused, and the refusal says how to get the old logic back.

That also ends bug 289, in which a jar that 0.2.0 had deployed twice counted as a rollback. Nothing depends on that any more: an update is refused if,
and only if, it meets a field that its jar lacks and nobody has erased.

## Test

`StoredFieldsTest.aRollbackIsRefusedAndItsAdviceBringsTheOldLogicBack`, seen to fail with the check planted out.

## Scripts

`rollback-lacks-stored-field` follows the refusal's advice, and fails on 0.3.0. `hidden-field-outlives-upgrade` has the data that 0.3.0 left.

## Cost

A rollback past a field that holds data needs a build, or gives that data up.
