# 1345: A split made an update of all rows change a quarter of them

**Found by:** a tester of 0.4.0 (a model), with the script `split-runs-keyless-update-in-one-shard`.

**How it showed:** A service had been merged into one shard. Calls by its plain name of a method with no shard key paid
55 of 200 accounts if they met a split. So did a timer from before the split.

**Cause:** The plain name became `accounts-0` when the call was forwarded or the timer was set, and nothing remembered
that no shard had been named.

**Fix:** `Shard.takesByServiceName` is the rule. A forwarded call says whether its client named the shard, and the
leader refuses it after a split, once it has found no receipt. `TimerCheck` looks in every group for such timers, which
block the split, and updates that set a timer for the service wait during the pause. A timer that got past all that,
since its handler was rolled back or 0.4.0 made the split, is kept as a failed message.

**Test:** `OnlyShardTest`, seen to fail without the fix and to pass with it.

**Cost:** One byte in each forwarded call. A split of a single shard reads every group's timers once.
