# 2174: `drop .prices` stopped every group's leader

Found by the tester of the last fixes (a model). The fix of bug 2124 caused it.

## How it showed

`stillframe drop .prices`, as an unset variable gives, halted each leader.

## Cause

A drop now looks for backfills' places under any name. The row of an empty service's past types has the key of another row, which could not be read as one.

## Fix

An empty service has no places.

## Test

`BackfillPlacesTest.anOddNameIsRefused` failed without the fix, and passes with it. The script is `drop-of-no-service-ends-leaders`.

## Cost

None.
