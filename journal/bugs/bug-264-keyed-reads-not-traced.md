# Bug 264: rows in the wrong shard were still acknowledged, if their reads lay in a lambda or a helper

Found by the tester of the fixes (a model). It is a gap in the fix of bug 6.

## How it showed

A batch put 1,000 rows, and about 250 were found. The only read was a `get` in a lambda, a scan from `new Key(id, 0)` to `new Key(id + 1, 0)`,
or a plain `get` in a method that had a namesake in another class.

## Cause

`KeyedLookups` followed a shard key inside one method only, and knew a method by its name and descriptor alone.

## Fix

It takes each read out through the static methods and lambdas that lead to it, to every service method that does. A range that ends at
the next key with zeroes, empty strings or least values after it is taken for one owner's.

[Bug 6](bug-006-put-in-wrong-shard.md) has since added tables that are passed around, instance methods and second constructors.

## Test

The first six cases of `ScannedRowsTest.aRowThatNoScanCouldFindIsRefused`, seen to fail without the fix. Six more must not be refused.

## Scripts

`keyed-reads-not-traced` passes by the refusals, also with `CONTROL=1`. So do those of bug 6.

## Cost

Such a range could also find the next owner's rows with negative numbers. A program that puts those in this owner's shard on purpose must declare
the table `perShard()`.

## Now

[Declarations](../declared-tables.md) have replaced the analysis of bytecode, with the tests and scripts that served only it.
Every table of a sharded service is now declared, which `WrongShardTest`, `RowOwnerTest` and `held-table-misplaces-rows` test.
