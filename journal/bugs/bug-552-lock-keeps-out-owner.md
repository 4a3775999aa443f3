# Bug 552: one operator's lock file kept the others out

- **Found by** the tester of [keys](../keys-are-confirmed.md) (a model), on real processes.
- **How it showed.** A group could write a cluster's folder. After one member's `key add`, the owner's failed with "no permission for
  .cluster.toml.lock". Nothing was lost.
- **Cause.** The first command made the lock file with its user's umask, and a lock needs the right to write.
- **Fix.** In a folder that its group may write, a new lock file gets that group and that right.
- **Test.** `TextFileTest.aGroupThatMayWriteInAFolderMayTakeItsLocks`.
