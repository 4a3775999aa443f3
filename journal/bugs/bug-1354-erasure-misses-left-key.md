# 1354: An erasure missed the key of a left table

**Found by:** a tester of the fix of 1343 (a model), by reading.

**How it showed:** A rollback with `--erase User.passport` left a table whose key was a `User`, and was accepted
although those keys kept their passports.

**Cause:** The history of types has only the shapes of values.

**Fix:** A table's identity has the names of its key's fields. If those of a record in it are the fields of some version
of the named record, the rule of 1350 refuses the erasure while the table has rows.

**Test:** `ErasedLeftoversTest.orInItsOwnKey`, seen to fail without the fix and to pass with it.

**Cost:** A key of another class with exactly the same fields is refused too.
