# Bug 197: a leader could not give its state to the followers that it needed

- **Found by** `LostSourceTest`, once the fixes of bugs 34 and 74 were both in.
- **How it showed.** After a power cut, one follower had an empty disk and the other was far behind. The third replica led, and the group
  never committed again. It was not shown on real processes.
- **Cause.** Both followers needed the leader's certified state, from before its replay. The fix of bug 74 dropped each copy at once as too
  costly, since it counted all that the replay had overwritten. After a longer replay, the fix of bug 34 had let go of that state altogether.
- **Fix.** A pin of the certified state costs nothing while the ledger keeps that anyway. A leader that has waited 2 s for a laggard with
  nothing committed reads its checkpoint again, and replays only once its group commits.
- **Test.** That test. Its case `16, 64` failed without the first half, and the new `16, 66` without the second.
- **Cost.** In that case only, the replay is made twice.
