# Bug 166: a removed service's timer ran in another application

Found by the tester of the operator's tools (a model).

## How it showed

A rollback removed `billing-2027`. Its timer then ran in another application's `billing`, which had once been resharded.

## Cause

`MergedQueues.heirOf` took any `SERVICE-NUMBER` that was not deployed for a shard that had been merged away.

## Fix

It now knows the removed services too. For the opposite mistake, `Returns` refuses a new service the name that a merged-away shard
has had.

## Test

Both tests of `NamesakeShardTest`, seen to fail without the fix.

## Scripts

`timer-runs-in-namesake` passes, also with `CONTROL=1`.

## Cost

None.
