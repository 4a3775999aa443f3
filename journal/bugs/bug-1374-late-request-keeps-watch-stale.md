# 1374: A watch whose request came late stayed stale

- **Found by** the tester of the fixes to time (a model). The fix of [bug 1363](bug-1363-slow-watcher-told-old-answers-are-fresh.md) caused it, so no release has it.
- **How it showed.** A proxy held a watch's request for 3 s, and then passed everything at once. Both clients called every answer stale from then on.
- **Cause.** A request's delay beyond 1 s counts against every event of its stream. But a stream was left only if its events were slower than its quickest, and these were not.
- **Fix.** Both clients also leave a stream whose request was late, `silence_ms` after its answers first go stale. That wait doubles for each such stream in a row, up to eight times `silence_ms`. A late stream whose answers stay fresh is kept. How answers age has not changed.
- **Test.** The tests of a late request in `WatchTest` and `watch.test.ts` were seen to fail without the fix, and to pass with it.
- **Cost.** On a link that is always that slow, a watch opens a new stream, and gets all its answers again, about twice a minute.
