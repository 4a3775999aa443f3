# 3488: `reshard` waited for a first shard that had moved

- **Found by** a tester who checked a record against the promises (a model).
- **How it showed.** The first shard moved between the command's two steps. It asked the old group for a minute, and then blamed groups that were up (`reshard-waits-for-moved-first-shard`).
- **Cause.** It surveyed the shards once, and the old group's refusal named no other.
- **Fix.** Such a group names the one to ask, as in a move, and the command surveys again before it merges.
- **Test.** `ReshardTest.aGroupThatLacksTheFirstShardNamesTheOneThatHasIt`.
