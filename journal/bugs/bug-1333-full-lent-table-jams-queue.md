# 1333: A queue never reached the delete that would free another group's table

Found by a tester of 0.4.0 (a model).

## How it showed

Three atomic handlers, of which the last deletes rows, still waited after 30 s.

## Cause

A lender said only that its table was full, and the borrower refused on that before the margin for messages was considered. The
search for a message that makes room also looked only at its own group's rows.

## Fix

A loan says whether the margin is left. `StateQuota` judges borrowed rows together with the group's own, and the search counts
deletes in other groups.

## Test

`UncertainRunTest.aQueueReachesTheDeleteThatFreesAnotherGroupsTable` was seen to fail without the fix, and to pass with it.

## Cost

A grant for a full table is one byte longer.
