# 3500: Moves beside many shards exhausted the heap

Found by a tester of edges (a model).

## How it showed

Beside 4,000 empty shards, nodes of 128 MiB ended after some dozens of moves, and again after a restart. A jar with 40 services of
4,096 shards ended a node of 256 MiB at once. The script is `moves-beside-many-shards-exhaust-the-heap`.

## Cause

Each move made a catalog with new names, prefixes and map entries for every shard. The last 64 were kept, whatever their size.
Nothing counted them, or the shards of a jar.

## Fix

Catalogs share what no move changes. They are charged to the replica's memory, and bounded in bytes: a quarter of the heap for as many as the groups can need
at once, and 3% for more. So a cluster of over 64 groups now keeps one for each, too.

`deploy` refuses a jar that adds shards beyond a sixth of any replica's heap, and `reshard` does the same by its leader's heap. Nothing is checked at a start,
and an upgrade with at most a tenth more bytes of shards passes.

One `Shard` for all catalogs was rejected, since a shard names its placement, and every call follows that pointer.

## Test

`CatalogsTest.movesBesideManyShardsKeepFewCatalogsWhichShareTheirNames`, `eachOfManyGroupsKeepsItsCatalog` and
`LargeConstantsTest.shardsMustFitTheSmallestReplicaButThoseThatRunMayStay` failed without the fix, and pass with it.

## Cost

Finding a shard by its name reads one more array. A deployment that adds shards beyond about 2,000 asks every node first, and waits 2.5 s for one
that is down, which is then not checked. The bytes for a shard are reckoned from its fields, and were not measured.
