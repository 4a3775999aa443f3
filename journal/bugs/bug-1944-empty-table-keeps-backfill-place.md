# 1944: A table that was removed while empty kept its backfill's place

Found by market seed 1160 at `1cf55d60`, and traced by a fixer (a model). It was not shown on real processes.

## How it showed

A table was removed and came back. It was filled, and its backfill then skipped rows.

## Cause

The forced election only delayed a step, which then ran on the empty table. A table with no rows is not left behind, so `drop` did not
find it, and nothing forgot its places.

## Fix

When a table returns to a shard that has none of its rows, the shard forgets its places in it. No row can be visited twice for that.

## Test

Both cases of `BackfillPlacesTest.soDoesTheReturnOfATableThatLeftNoRowsToDrop` failed without the fix, and pass with it.
The planted bug `dropped-table-keeps-backfill-place` now undoes this fix too, which would otherwise hide it.

## Cost

If a table returns with rows in only some shards, the next run of a finished backfill visits the rows that the others have gained since.
