# 3486: A merge from over 1,000 shards ended its group for good

- **Found by** a tester of applications at the edges of the limits (a model).
- **How it showed.** A step that was posted by hand stored a row that no replica could read (`merge-step-of-1024-shards-ends-group-for-good`).
- **Cause.** `deploy` takes 4,096 shards, and a resharding's rows 1,000. A step checked only its new number.
- **Fix.** A step checks both numbers, and the command says that such a service keeps its shards. The row that 0.6.0 may have stored is read, so such a group comes back. One limit for both would have refused jars that work, or needed new formats for a feature that nobody has.
- **Test.** `ReshardTest.aServiceWithMoreShardsThanAReshardingCanNameKeepsThem` failed without the fix.
