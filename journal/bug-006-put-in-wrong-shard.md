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

A table that declares nothing and is also scanned, or read by another key, is not checked. Its rows may be meant to lie where they
are put, as an index's are, and a refusal would break right programs.

## Test

`UnfindableRowsTest.aRowThatNoMethodCouldFindIsRefused` was seen to fail without the check in `UpdateRun.put`.
`aRowThatSomeCodeMayFindIsPutAsBefore` holds six ways of reading that must not be refused. For declared tables, the scenarios in
`RowOwnerTest` were seen to fail with the planted bugs "An update may put the rows of other keys in its shard" and "An update with
no shard key may put any row".

## Scripts

`bulk-load-misplaces-rows` failed with declarations alone, and now passes by a refusal that names the table. It has no control.

## Cost

One hash for each `put` into such a table, and one pass over a jar's code when it is loaded. The check begins at `stillframe
upgrade`.
