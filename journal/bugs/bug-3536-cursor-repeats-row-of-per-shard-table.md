# 3536: A cursor repeated a row once its table was declared `perShard()`

A lead of a tester of the clients (a model), from reading. It was shown in the simulator, and has no script.

## How it showed

A table was deployed with `perShard()` in the place of `shardedByKey()`. A cursor from before then gave the last row of its page again.

## Cause

Two shards of a `perShard()` table can have equal entries, so its cursors name a shard, and later shards keep the equal entry. Any other table's cursors name shard 0, wherever their row lies.

## Fix

That deployment gives the table's indexes new keys for their cursors, so the old ones get `bad_cursor`, as they may when `local()` changes. The new key follows from the old, so a second such deployment after a rollback changes it too.

To go on at the right place, a cursor would have to say which kind of table it is of. That changes what reads compute, and so needs a new format of proofs.

## Test

`CursorsTest.itIsRefusedOnceItsTableIsPerShardSinceItNamesNoShard`.

## Cost

Clients begin again after such a deployment. The key is a row that the leader writes, so no format has changed.
