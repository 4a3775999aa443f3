# Bug 154: a large block in each of several groups stopped a follower

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** After 11 MiB of changes in each of six groups, every request was `overloaded`, also on an idle cluster.
- **Cause.** A node held the first block of every group at once, though only the earliest was needed.
- **Fix.** Past 16 MiB it drops the later changes, which the next request fetches. One request that is too large by itself is told to begin
  again, and not to retry.
- **Test.** `StrainedFollowerTest.aLargeBlockInEveryGroupComesInItsTurn`, which failed without the fix. The script is
  `follow-stuck-on-large-blocks`.
- **Cost.** The blocks that were dropped are encoded again.
