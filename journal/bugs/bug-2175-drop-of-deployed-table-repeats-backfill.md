# 2175: `drop` of a deployed table succeeded, and its backfill ran again

Found by the tester of the last fixes (a model). The fix of bug 2124 caused it.

## How it showed

A service was dropped from one application, and deployed in another. `drop` of its live table said "dropped", kept the rows and forgot a finished
backfill, which then changed every row again.

## Cause

The drop asked each application which of the service's tables it lacks. To its former one, that was all of them.

## Fix

If an application has the service, only that one is asked.

## Test

`BackfillPlacesTest.aTableThatAnotherApplicationNowHasIsNotDropped` failed without the fix, and passes with it. The script is
`drop-of-deployed-table-repeats-backfill`.

## Cost

None.
