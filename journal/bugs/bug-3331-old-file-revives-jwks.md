# 3331: An edit of an old file brought back a former JWKS

- **Found by** a tester of client keys (a model), in `edit-of-old-file-revives-former-jwks`.
- **How it showed.** After `apply` had changed a key's `jwks`, `user_rate` was lowered in a host's old file. Tokens of the retired JWKS passed again, and present users got 401.
- **Cause.** Of two grants that did not know of each other, the JWKS that came first in the alphabet stood. So it was with `audience_claim`.
- **Fix.** [A stale edit](../stale-keys.md) narrows the key, and keeps the cluster's source of signing keys. Two sources that meet in a merge allow nothing. `apply` refuses any change of keys from a stale file.
- **Test.** `StaleKeysTest.anOldFileNarrowsUsersWithoutBringingBackTheirJwks` and `ofTwoChangesThatMeetOnlyInAMergeNeitherCounts`.
- **Cost.** If two changes of `jwks` race, the key's users are refused until it is added again.
