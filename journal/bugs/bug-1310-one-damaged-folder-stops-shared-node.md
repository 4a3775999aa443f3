# 1310: One replica's damaged folder kept its whole node down

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** With one identity file zeroed, or one folder a link to a missing volume, a shared node exited at each
start.

**Cause.** `NodeReplicas` opened every folder, and replayed the journal into it, outside the guard around a replica's
life.

**Fix.** A folder that cannot be opened or replayed fails only its replica, which the node tries again. The journal's
batches for such folders are kept in a file of their own, and are put back when the log is opened, so the replica does
not return blank. The messages name the replica's folder, and no longer advise moving the whole `data/` away.

**Test.** `DamagedFolderTest` fails without the fix, and passes with it.
`JournalTest.aFolderThatReturnsAfterSomeStartsHasLostNothing` checks the kept batches under power cuts.

**Cost.** A new file, `data/journal-RUN`, for each start that misses a folder.
