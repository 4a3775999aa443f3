# Bug 161: `timers list` and `timers cancel --all` never ended

- **Found by** the tester of the operator's tools (a model), before 0.3.0.
- **How it showed.** At 1,000 new timers a second, a list with one timer to find had not ended after 45 s.
- **Cause.** A page named a next place whenever it had seen a timer, and each round found a new one behind the last.
- **Fix.** A page that reaches the last timer names no next place.
- **Test.** `TimerBacklogTest.aPageThatReachesTheLastTimerEndsTheWalk`, which failed without the fix. The script is
  `timers-commands-never-end`.
- **Cost.** None.
