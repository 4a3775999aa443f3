# 1351: An erasure missed a left table whose record had been renamed since

**Found by:** a tester of the fix of 1343 (a model), with the script `erasure-misses-renamed-left-record`.

**How it showed:** A rollback left a table of `User`, one deployment renamed that to `Customer`, and the next erased
`Customer.passport`. The table returned with its passports.

**Cause:** Shapes that differed only in their records' names were equal, so the history forgot the older name.

**Fix:** The history keeps such shapes, and the rule of 1350 refuses the erasure.

**Test:** `ErasedLeftoversTest.anErasureIsRefusedIfTheRecordWasRenamedSinceItsTableWasLeft`, seen to fail without the
fix and to pass with it.

**Cost:** Renaming a class adds a shape to the history of each type that holds it.
