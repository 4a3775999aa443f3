# Bug 67: A trace counted a scan of 60,000 rows as 1

Found by an earlier tester (a model).

## How it showed

`call --trace` of a read that scanned 10 or 60,000 rows gave `"rows": 1`.

## Cause

`ReadRun` gave the trace its count of lookups.

## Fix

It counts rows apart from lookups. The metrics of the store still count lookups.

## Test

`LongScansTest.aTraceCountsEachRow`, which was seen to fail without the fix.

## Scripts

`trace-rows` failed before the fix, and passes with it. It has no control.

## Cost

None.
