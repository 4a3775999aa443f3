# 1341: A row that read as never expiring was deleted

**Found by:** a tester of 0.4.0 (a model), with the script `expiry-ignores-new-constructor`.

**How it showed:** A new version's constructor made a stored row's expiry field null. The row was deleted at its old
instant.

**Cause:** Rows expire by their stored bytes, while service code sees what the constructor makes of them.

**Fix:** `StoredDataCheck` refuses a jar whose constructor shows another instant than a stored row holds, earlier or
later, unless the running jar shows that same one.

**Test:** `ChangedExpiryTest.aConstructorMayNotChangeAStoredInstant` and `norFillInOneThatIsNull`, seen to fail without
the fix and to pass with it.

**Cost:** A deployment that reads an expiring table decodes each row once more. A jar that 0.4.0 accepted is not judged
again: its old rows expire by what is stored until they are put again.
