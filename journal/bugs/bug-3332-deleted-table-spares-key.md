# 3332: Deleting a table did not revoke a key that had been added again

- **Found by** a tester of client keys (a model), in `deleted-table-does-not-revoke-re-added-key`.
- **How it showed.** A users' key had been revoked and added again. Its table was then deleted in a host's old file. The users went on, and nothing said so.
- **Cause.** The deletion wrote the entry of the earlier revocation, which the new key knew. Only tables that were present could be reported as overruled.
- **Fix.** A node that sees a table go ends the key as the cluster has it now. A deletion that it has not seen happen, and that does not count, is named in its log and by `status`.
- **Test.** `StaleKeysTest.aDeletedTableEndsAKeyThatWasAddedAgain`, and the deletions in `KeyRun`.
- **Cost.** A disk from before a deletion by hand sees that happen again, and ends a key that was added again since.
