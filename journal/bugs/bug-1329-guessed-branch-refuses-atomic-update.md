# 1329: An atomic update was refused for rows that only a guess had read

Found by a tester of 0.4.0 (a model).

## How it showed

A callee that adds up 12 MB only if its total is missing failed as `over_budget`, though the total was there.

## Cause

A row that is not borrowed yet seems absent, so the first run took the wrong branch. The rows of that branch counted toward the
limit of 8 MiB.

## Fix

Only a run that has missed nothing is refused. Once the rows of a guess pass the limit, the update gives up the rest of them,
waits for those before, and runs again.

## Test

`UncertainRunTest.theRowsOfAWrongGuessCountTowardNoLimit` was seen to fail without the fix, and to pass with it.

## Cost

None that is new. A wrong guess still borrows up to 8 MiB in vain.
