# Bug 14: a rollback after a resharding brought back code that counts on shard numbers

Found by the tester of moves, resharding and growth (a model).

## How it showed

`reshard` refused v1 for its `askShard` calls. After v2 and the resharding, v1 was taken again, asked two of four shards, and
answered 450 for 1000.

## Cause

Only the resharding looked for such code, in the jar of that moment.

## Fix

`Returns` makes the same search in every jar, for each service that has another number of shards than it declares. One exception
keeps a cluster from being stuck: if the running jar has such code already, as 0.2.0 allowed, a new jar may have it too.

## Test

`ReturningServiceTest.codeThatCountsOnShardNumbersReturnsOnlyWithItsShards`, seen to fail without the fix.

## Scripts

The original `rollback-uses-shard-numbers` stops in its set-up, since a resharding now needs declared tables.
`system-tests/src/test/scripts/p1-shards/rollback-uses-shard-numbers` adds `.shardedByKey()` and nothing else. It passes by the refusal, and
with `CONTROL=1` totals 1000.

## Cost

A resharded service can use no shard numbers, unless it is resharded back. Deployments of its application parse the jar once more
in each round.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
A service whose shards' numbers may be used now says that it can be resharded, which `ReshardableTest` and this bug's script test.
