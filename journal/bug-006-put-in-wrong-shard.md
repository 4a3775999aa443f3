# Bug 6: a `put` into the wrong shard was acknowledged and never found

Found by an earlier tester (a model).

## How it showed

A batch with one `@ShardKey` put 1,000 rows directly. About 250 could be read.

## Cause

Nothing said where a row belongs, so nothing checked it.

## Fix

A table can declare its shard key, and a `put` of another key's row then throws (`RowOwner`). That left programs which declare
nothing as they were, and the script still found 247 rows. So `KeyedLookups` reads the code: if every read of a table is a `get`
with the shard key of the method that makes it, a row in any other shard provably cannot be found, and its `put` is refused.

That missed the tables that are scanned, or whose key is a record. `KeyTracer` now follows the shard key through variables, into
records and into scans. If every read fixes one part of the key to the method's shard key, the table is held to that part. So it is
with a `get`, a `scanPrefix`, a scan between two keys that begin with the shard key, and one from a number to the next.

A table that declares nothing, and that some code reads beyond its shard key, is not checked. That code can find a row in any shard,
so the rows may be meant to lie where they are put, as an index's are, and a refusal would break right programs.
[Bug 264](bug-264-keyed-reads-not-traced.md) follows helpers and lambdas.

About 250 of 1,000 rows were still found if the table was passed to a helper, read in an instance method, or keyed through a second
constructor. The search now follows a table into static methods and lambdas, for each call apart. It takes a read out of an instance method
unless the JDK may call that, and follows a key through three constructors or static methods. An update with no shard key was suspected too,
but its `put` was already refused.

It stays open for a table that is held in an object or a collection, and for a key that is computed, as by `Math.abs(id)`:
`held-table-misplaces-rows` finds 233 and 275 rows. Whether such a read can find a row is undecidable in general, and refusing in doubt broke
right programs (bug 180). Declaring the table covers them.

## Test

`UnfindableRowsTest.aRowThatNoMethodCouldFindIsRefused` was seen to fail without the check in `UpdateRun.put`.
`aRowThatSomeCodeMayFindIsPutAsBefore` holds six ways of reading that must not be refused. The five cases of
`ScannedRowsTest.aRowThatNoScanCouldFindIsRefused` were seen to fail before `KeyTracer`, and twelve more must not be refused. Two tests of
`RowOwnerTest` store stray rows on purpose, so their program has gained an open scan. For declared tables, the scenarios in
`RowOwnerTest` were seen to fail with the planted bugs "An update may put the rows of other keys in its shard" and "An update with
no shard key may put any row". The six cases of `IndirectReadsTest.aRowThatNoneCouldFindIsRefused` were seen to fail without the last fix, and
sixteen more must not be refused.

## Scripts

`bulk-load-misplaces-rows` failed with declarations alone, and now passes by a refusal that names the table. It has no control.
`scanned-table-misplaces-rows` passes by the same refusal, and so does `passed-table-misplaces-rows`, also with `CONTROL=1`.

## Cost

One hash for each `put` into such a table, and one pass over a jar's code when it is loaded. The check begins at `stillframe
upgrade`.
