# Bug 376: a row that was put back as it was read swapped two hidden values

Found by the tester of the fixes to types (a model). The fix of bug 364 caused it.

## How it showed

The old version's constructor sorted an order's lines. Two had prices that looked alike, and the discount went to the other line.

## Cause

Records that looked alike were paired by their order in the whole row, though their holders had changed places.

## Fix

Pairing goes from the top down. [Bug 405](bug-405-changed-rows-mispaired.md) has the present rule.

## Test

`UnchangedRecordsTest.recordsThatLookAlikeFollowTheirHoldersThroughASort`, seen to fail without the fix.

## Scripts

`sorted-row-swaps-hidden-fields`.

## Cost

None beyond bug 364's.
