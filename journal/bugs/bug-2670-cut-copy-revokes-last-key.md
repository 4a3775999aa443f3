# 2670: A copy that was cut short revoked a key at the file's end

- **Found by** a tester of keys (a model), in the work on 0.6.0, and left open for tables that were added by hand.
- **How it showed.** A key's table followed the nodes' in a host's file. A copy that stayed cut just before it for two readings revoked the key for good.
- **Cause.** That text is the same as the table's deletion. No rule for reading it can be right: to revive the key when the table returns would let an old copy undo a deletion.
- **Fix.** A node takes no new key from a table that follows the last node's. Its log and `status` say to move it, as the manual already did. No file parses without its nodes, so no cut can hide a key that counts.
- **Test.** `KeyWatcherTest.aTableThatIsAddedAtTheEndCountsOnlyOnceNoCutCanEndIt`.
- **Cost.** A table that is appended no longer counts. One that 0.6.0 took goes on counting, with the same warning, and a cut can end it until it is moved.
