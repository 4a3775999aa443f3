# 1944: A table that was removed while empty kept its backfill's place

Found by market seed 1160 at `1cf55d60`, and traced by a fixer (a model). It was not shown on real processes.

## How it showed

A table was removed and came back. It was filled, and its backfill then skipped rows.

## Cause

The forced election only delayed a step, which then ran on the empty table. A table with no rows is not left behind, so `drop` did not
find it, and nothing forgot its places.

## Fix

A group tells a drop of a removed table in which it keeps only places. The drop then succeeds, and forgets them. A first fix caused
bug [2124](bug-2124-finished-backfill-runs-after-rollback.md), and is undone.

## Test

Both cases of `BackfillPlacesTest.alsoIfTheTableLeftNoRows` failed without the fix, and pass with it.

## Cost

None. `status` does not list such a table.
