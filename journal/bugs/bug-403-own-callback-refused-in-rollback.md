# Bug 403: during a rollback, the old version's own callback was refused

Found by the tester of the second fixes to types (a model). The fix of bug 365 caused it.

## How it showed

The old version's handler returned a new user, and its callback could not put it. A retry under the newer version then zeroed the credit.

## Cause

An outcome never had the mark of its maker.

## Fix

It has it, if the handler has made all the records of its result.

## Test

`UnchangedRecordsTest.aCallbackMayPutWhatTheOldVersionsHandlerHasMade`, seen to fail without the fix.

## Scripts

`own-callback-refused-in-rollback`.

## Cost

A callback's context has no mark, so to put its record over a hidden value is still refused.
