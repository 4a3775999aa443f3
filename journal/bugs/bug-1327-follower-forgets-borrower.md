# 1327: Followers and exports missed a borrower's changes

Found by a tester of 0.4.0 (a model).

## How it showed

With 30 ms between two groups, 4 of 6 exports were torn, and most `exact` batches lacked acknowledged orders.

## Cause

Loans are recorded by shard and borrower, but `TableLog` kept one stamp for each borrower. When one shard's last loan came back,
the group counted as no borrower of the others either.

## Fix

`TableLog` keeps the open borrowings by the key that they have in the state. A log that begins anew, as after a lost majority, is
given those that are still open.

## Test

`FollowedLoansTest.aBorrowerCountsUntilItHasGivenBackTheRowsOfEveryShard` was seen to fail without the fix, and to pass with it.

## Cost

None.
