# 1343: An erased field came back from what a rollback had left

**Found by:** a tester of 0.4.0 (a model), with the script `erased-value-returns-after-rollback`.

**How it showed:** A rollback with `--erase User.passport` also removed a table and a handler. When they returned, the
table and a timer had the passport.

**Cause:** Erasures were made only for the types of the erasing jar, and the history of types did not say what a record
was called.

**Fix:** The history now has the names of records. `Erasures.named` also covers every table and method on record that
the jar lacks, by the record's name or a former one, and the sweep strips their rows, timers and failed messages with no
code. Where the name is not on record, as for what 0.4.0 left, nothing is guessed: the erasure is refused while a field
of that name holds data there.

**Test:** `ErasedLeftoversTest`, seen to fail without the fix and to pass with it. `UnrecordedTypesTest` has the
refusal.

**Cost:** Stored shapes have a new form, and the old one is still read. A queued message to a removed service is not
swept, so a jar with the field is refused until that has run. Erasures that 0.4.0 made are not extended: deploy with the
same `--erase` again.
