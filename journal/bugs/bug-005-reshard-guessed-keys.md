# Bug 5: `reshard` guessed the shard key from the data

Found by an earlier tester (a model).

## How it showed

A split from 8 to 16 shards overwrote 12 of 256 bills, since each shard's own counter was taken for a customer's row. Following
the command's hint, `--key t=value.currency`, stranded 5,000 rows.

## Cause

It chose a field whose hash happened to fit every stored row.

## Fix

Nothing is guessed, and `--key` is gone. A table declares its shard key, which must be part of its key, or that it is each shard's
own. `Obstacles` refuses a table of which the program says nothing, and one of each shard's own that has rows. `Sorter` refuses a
row that lies in the wrong shard.

## Test

`RowOwnerTest`. `aProgramThatDeclaresNothingRunsAndMovesAndIsReshardedOnceItDeclares` was seen to fail with the check of
undeclared tables taken out, and the scenario of the planted bug "A resharding does not check a row's shard key" with that bug.

## Scripts

`reshard-own-counter` and `reshard-hint-loses-rows` pass, both by a refusal that changes nothing. They have no control.

## Cost

Most programs of 0.2.0 must declare their tables before their next `reshard`.
