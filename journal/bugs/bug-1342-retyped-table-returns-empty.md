# 1342: A table returned with other types, and looked empty

**Found by:** a tester of 0.4.0 (a model), with the script `retyped-table-returns-empty`.

**How it showed:** A rollback left a table of `Integer` credits behind. The next version had it with `Long` values and
no mark, and a credit of 500 read as 0.

**Cause:** A table's prefix hashes its types, and `Review` looked for left-behind tables only by prefix.

**Fix:** `Review.checkFindsRows` refuses a jar that has the name of a left-behind table and would not find its rows,
whatever differs in the types. The refusal names the marks and `stillframe drop`.

**Test:** `RemovedTableTest.afterARollbackItsRowsComeBackForTheSameTypesAndNoOthers`, which had asserted the empty
table. Seen to fail without the fix and to pass with it.

**Cost:** None.
