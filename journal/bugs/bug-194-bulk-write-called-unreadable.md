# Bug 194: a bulk write was refused as unreadable

Found by the tester of the fixes to memory (a model). The fixes of bugs 35 and 62 caused it together.

## How it showed

An update that put 3,000 rows of 1 KB got `service_error`: "stores or sends what could never be read".

## Cause

`ReadBack` had one allowance for all the values of an update, and took its end for a value that cannot be read. That was so
for heap, steps and allocation alike. Followers reproduce with looser limits and so disagreed with that error: with three
replicas in the simulator, the caller got `outcome_unknown`.

## Fix

Each value has the whole allowance. The limit on an update's time bounds their sum. A value that alone needs more is
`over_budget`, which goes into no block.

## Test

`BulkWritesTest`, for heap, for steps and for one value alone. All were seen to fail without the fix.

## Scripts

`bulk-write-called-unreadable` passes, also with `CONTROL=1`.

## Cost

None.
