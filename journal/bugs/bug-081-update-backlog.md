# Bug 81: too many updates waited 5 s to be refused

- **Found by** the tester of the clients' record under faults (a model), on 0.2.0.
- **How it showed.** At twice the rate that a group could run, no update was `overloaded`, and cheap ones were held up for 5 s after the
  load had ended.
- **Cause.** A leader refused only once 1,000 updates were left over, which for costly ones is more than their deadline.
- **Fix.** It also refuses once those left over would fill 32 blocks like the last.
- **Test.** `WaitingUpdatesTest.costlyUpdatesAtTwiceTheLeadersPaceAreRefusedAtOnceAndLeaveNoBacklog`, which failed without the fix. In
  `update-backlog-outlasts-cause`, cheap updates were prompt 0.1 s after the load.
- **Cost.** A burst of costly updates can get others refused that would have made their deadline.
