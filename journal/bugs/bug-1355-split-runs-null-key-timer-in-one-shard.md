# 1355: A timer with a null shard key ran on a part of the rows after a split

**Found by:** a tester of the fix of 1345 (a model), with the script `split-runs-null-key-timer-in-one-shard`.

**How it showed:** A service with one shard accepted a timer whose shard key was null. After a split, its handler paid
56 of 200 accounts.

**Cause:** The fix of 1345 asked whether the method has a shard key, and not whether the argument has one.

**Fix:** Both checks ask `Arguments.ownerOf`. Such a timer blocks the split, or is kept as a failed message if its
handler was away then. A client's update with a null shard key was refused already.

**Test:** `OnlyShardTest`, seen to fail without the fix and to pass with it.

**Cost:** A split of a single shard decodes the timers for it that have no stored hash, and the first shard of a split
service decodes each due timer once more.
