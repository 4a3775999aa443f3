# 2124: A finished backfill ran again after a rollback

Found on real processes by the tester of losses (a model). The first fix of bug 1944 caused it, so no release has it.

## How it showed

A table with rows in one of four shards was rolled back and deployed again. Its finished backfill then changed the other shards' new rows.

## Cause

That fix had a shard forget its places whenever a table returned to it with no rows.

## Fix

Only a drop forgets places again, and it now finds a table that has only those.

## Test

`BackfillPlacesTest.aRollbackWithNoDropKeepsThemInAnEmptyShard` failed without the fix, and passes with it. The script is
`finished-backfill-runs-after-rollback`.

## Cost

None.
