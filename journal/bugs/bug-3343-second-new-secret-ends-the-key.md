# 3343: A second new secret in one file ended the key

- **Found by** a tester of the fixes of keys (a model), in `second-new-secret-ends-the-key`. 0.6.0 has it too.
- **How it showed.** A key's `sha256` was replaced by hand twice in one file, with no command between. Neither secret counted then.
- **Cause.** The first edit's revocation is not in the file's notes, so the second secret seemed older than it. `HeldKeys.secondEdit` made up for that only for users' issuers.
- **Fix.** It does so for secrets too, and still only if the cluster's keys are just those of the file's last text.
- **Test.** `KeyWatcherTest.eachNewSecretInAFileCountsAndNoEarlierOneReturns`.
- **Cost.** None. The merge and its bytes are unchanged.
