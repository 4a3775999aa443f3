# 1331: A scan that waited for one row kept its whole range from being lent

Found by a tester of 0.4.0 (a model).

## How it showed

While a scan waited for a row whose borrower was down, atomic updates of other rows failed between two healthy groups.

## Cause

A stuck update kept its place in line for its stuck need, which for a scan is the whole range.

## Fix

It keeps its place only for the rows that the silent group has.

## Test

`UncertainRunTest.aScanThatWaitsForOneRowKeepsNoOtherFromBeingLent` was seen to fail without the fix, and to pass with it.

## Cost

None.
