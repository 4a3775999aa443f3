# 3444: A paused shard stopped the other shards' outside calls

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `paused-shard-stops-others-outside-calls`, 512 answered tries of a shard in a stuck hand-over counted as under way. Another service got no try in 30 s.
- **Cause.** A try gave up its place only once its end was stored, which a paused shard refuses. So do a resharding and a full queue of callbacks.
- **Fix.** An end that must wait is parked, and frees its place. Its shard begins no try until its parked ends are stored. A leader parks 8 Mi characters for all shards together, and any further end keeps its place.
- **Test.** `OutsideCallsTest.aShardThatIsHandedOverLeavesItsRoomToTheOthers`.
- **A bug that the fix made.** It first forgot those further ends. A tester of it (a model) had 474 of 1,500 long refusals sent twice and told as unknown, with no fault (`burst-of-long-replies-is-forgotten`). `OutsideCallsTest.aBurstOfLongRepliesHasNoCallSentTwice` failed on that.
