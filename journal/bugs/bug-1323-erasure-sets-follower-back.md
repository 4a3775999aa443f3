# 1323: An erasure set a follower's row back

Found by a tester of 0.4.0 (a model).

## How it showed

During `deploy --erase`, one of 74,498 changes took a follower's counter from 1 back to 0.

## Cause

The sweep rewrote rows that were lent. The lender's stale value then counted as a change, with a later stamp than the borrower's
new one.

## Fix

The sweep writes through the `WriteGate`. It stands in line for the lent rows that it must rewrite, as an update does, so busy
rows cannot starve it.

## Test

`FollowedLoansTest.anErasureSetsNoRowBack` was seen to fail without the fix, and to pass with it.

## Cost

An erasure waits for a borrower that is down, if a row that it holds has the field.
