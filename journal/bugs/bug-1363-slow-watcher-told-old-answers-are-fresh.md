# 1363: A watcher on a slow link was told that old answers were fresh

- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** On a link of 8 KB/s, answers that were 11 s old had `stale: false`.
- **Cause.** Events queued in the node's socket, and both clients began each one's `fresh_ms` when it arrived.
- **Fix.** Each event has `sent_ms`, the time since its request reached the node. Both clients place that on their own clock by the stream's quickest event, and count `fresh_ms` from there. They resume a stream that stays behind. Frames would not do for this, since they may rightly trail, or leap. Quillmarket's own small client had the same mistake.
- **Test.** The tests of an answer's age in `WatchTest` and `watch.test.ts` were seen to fail without the fix, and to pass with it.
- **Cost.** About 15 bytes for each event. The journey of a stream's quickest event is not counted, up to 1 s, since no client can tell it from the request's. The TypeScript client cannot tell it from connecting either, so where that takes well over 1 s its answers go stale early.
