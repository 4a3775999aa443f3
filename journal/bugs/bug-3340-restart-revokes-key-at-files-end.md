# 3340: A restart revoked a key whose table was at a file's end

- **Found by** a tester of the fixes of keys (a model), in `restart-revokes-key-at-files-end`. The fixes of 2670 and 3332 made it together, and no release had it.
- **How it showed.** 0.6.0 had taken a key from a table after the nodes'. The key was renamed, or revoked and added again. The next restart of that host's node ended it everywhere.
- **Cause.** The node left such a table unread whenever the cluster had no key of its name. Its record of the file's last text still had the table, so it took its own omission for a deletion by hand.
- **Fix.** A table that the last text had, by its name or by its secret, is always read (`HeldKeys.isNew`).
- **Test.** `KeyWatcherTest.aTableThatStaysAtTheEndIsNotTakenForDeleted`.
- **Cost.** None.
