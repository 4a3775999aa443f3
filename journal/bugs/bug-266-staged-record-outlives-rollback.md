# Bug 266: a record that was staged during a rollback later zeroed a hidden field

Found by the tester of the fixes (a model). It is a gap in the fix of bug 240.

## How it showed

The old version put a changed user in a table of pending edits. The newer one returned and confirmed the edit, and a credit of 500 became 0.

## Cause

Bug 240 refused the staged record's return, and only while the rollback lasted. The value is lost when the copy is made.

## Fix

`HiddenValues` refuses an update that has read a hidden value, and makes a record of its type in a new place of another row or in a message.
That also covers a staged record whose row is deleted before it is put back.

A copy inside the same row is still taken, since it looks like a new item of a list or a map. So is one that is made from a read's answer.

## Test

`HiddenFieldsTest.soIsOneThatMayBeACopyForLater`, seen to fail without the fix. Its program now reads only the rows that a case needs.
`EvolvingTypesTest` took two such copies, and now expects the refusal.

## Scripts

`staged-record-outlives-rollback` passes by the refusal, also with `CONTROL=1`. So do those of bugs 10, 217 and 240.

## Cost

During a rollback, an update that reads a record with a hidden value cannot add a row of the same type, such as a user who names a referrer.
