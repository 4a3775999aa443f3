# 3131: A second key for the same users took the first one's place

- **Found by** a reviewer of changed checks (a model), and shown on real processes by a tester of client keys (a model), in `second-key-for-same-users-revokes-the-first`.
- **How it showed.** `key add` ran in an old folder while the node did not answer. After `key check`, the users had the new key's name and rights, and a retry ran again.
- **Cause.** Of two names with one credential, the merge kept the first in the alphabet. It also dropped one of two rival rotations' secrets in that way.
- **Fix.** A command hears the nodes before it tells them, and [leaves out what they contradict](../stale-keys.md). `key check` then fails. Rivals that meet only in a merge both stop counting.
- **Test.** `StaleKeysTest.aSecondKeyForTheSameUsersIsRefused…`, `ofTwoChangesThatMeetOnlyInAMergeNeitherCounts` and `norDoesEitherOfTwoRotations`.
- **Cost.** A key command asks each node once more.
