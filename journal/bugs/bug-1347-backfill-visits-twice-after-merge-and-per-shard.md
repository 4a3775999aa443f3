# 1347: A backfill visited 31 of 200 rows twice

**Found by:** a tester of 0.4.0 (a model), with the script `backfill-visits-twice-after-merge-and-per-shard`.

**How it showed:** It was paused, the shards were merged, and the table was declared `perShard()`.

**Cause:** A merged shard tells its visited rows by their shard keys, and went by the table's present declaration.
Another shard key made it skip rows too.

**Fix:** An activation that changes a table's shard key, or leaves the table behind, notes the old key in each place
that still needs it, and the backfill goes by that. No deployment is refused. A further resharding under the new key is
refused until the backfill has passed those places.

**Test:** `BackfillPlacesTest`, seen to fail without the fix and to pass with it.

**Cost:** That one refusal, and an optional field at the end of a stored place.
