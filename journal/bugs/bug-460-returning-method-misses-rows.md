# Bug 460: a method returned with another shard key, and missed the rows of a declared table

Found by a study of release 0.3.0 (a model).

## How it showed

A read left in one version, and returned in the next with `@ShardKey` on another field. It answered 0 for most of 12 accounts that held 100.

## Cause

`deploy` let any shard key return if all tables were declared, since no version could then misplace a row. But nothing checked reads.

## Fix

A method never returns with another shard key. Under a new name it is taken, and fails if it looks for another shard's row. See [the decision](../declared-tables.md).

## Tests

`ReturningShardKeysTest` and `WrongShardTest`, with planted bugs in `ShardBugs`, and the script `returning-method-misses-rows`, which fails on 0.3.0.
