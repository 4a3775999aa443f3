# Bug 6: a `put` into the wrong shard was acknowledged and never found

Found by an earlier tester (a model).

## How it showed

A batch with one `@ShardKey` put 1,000 rows directly. About 250 could be read.

## Cause

Nothing said where a row belongs, so nothing checked it.

## What failed

Release 0.3.0 let a table declare its shard key, and read the bytecode of a program that declared none. If every read fixed the table's key to its
method's shard key, a `put` elsewhere was refused. Four rounds of fixes followed the key through scans, helpers, lambdas and constructors
(bugs [182](bug-182-delete-in-wrong-shard.md) and [264](bug-264-keyed-reads-not-traced.md)). A table that was held in a list, or read by `Math.abs(id)`,
still had 233 and 275 of its 1,000 rows found. Refusing in doubt broke right programs ([bug 180](bug-180-put-refused-though-ask-all-finds.md)).

## Fix

`deploy` refuses a sharded service with an undeclared table, and a stored jar that has one writes nothing there. A write of another key's row
into a declared table can no longer be caught. [The decision](../declared-tables.md) has the rules.

A `perShard` table's row stays where it is put, which is what that declaration asks for.

## Tests

`UndeclaredTablesTest`, `RowOwnerTest` and `WrongShardTest`, with planted bugs in `ShardBugs`. `held-table-misplaces-rows` fails on 0.3.0, and now follows both
refusals to 1,000 rows. `undeclared-table-outlives-upgrade` starts from a cluster of 0.3.0, and `stray-rows-go-home` takes the manual's steps.
