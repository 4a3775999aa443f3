# 1332: An update that waited for a dead borrower claimed its other rows

Found by a tester of 0.4.0 (a model).

## How it showed

Plain updates of a row that was not lent took 3.9 s each.

## Cause

An update that has lost a try claims what it read. It lifted that claim for reads that await a silent group, but not for loans.

## Fix

An update that is stuck on a loan lays no claim.

## Test

`UncertainRunTest.anUpdateThatCallsReadsAndWaitsForOneRowClaimsNoOther` was seen to fail without the fix, and to pass with it.

## Cost

None.
