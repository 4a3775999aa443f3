# 3330: A revoked secret worked again under another name

- **Found by** a tester of client keys (a model), in `renamed-key-outlives-its-revocation`.
- **How it showed.** A key was renamed in a file from before its revocation, by `apply` or on a host. Its secret then made updates on every node.
- **Cause.** A revocation ended a secret only under the name that it had, and a rename wrote the very same entry.
- **Fix.** [A stale file gives nothing](../stale-keys.md), and a secret's end is noted under every name.
- **Test.** `StaleKeysTest.aRenamedSecretEndsWithItsRevocationInEitherOrder` and `anOldFilesRenameNeitherUndoesANarrowingNorEndsASuccessor`, and the renames in `KeyRun`.
- **Cost.** The notes grow by 20 bytes more for each revocation. An edit in an old file gives no right, whichever key the cluster has changed.
