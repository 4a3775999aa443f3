# Bug 82: a flood of `/metrics`, or a wide `replicated` read, stopped a group's updates

- **Found by** the testers of stress and limits, and of reads and readers (models), on 0.2.0.
- **How it showed.** An update got no reply in 10 s. Beside four such reads, most updates were refused.
- **Cause.** The node's loop ran tasks for as long as they kept coming, and a report's figures were gathered before it was refused. Each
  call of a `replicated` read took a place among the node's updates.
- **Fix.** The loop returns to consensus after 10 ms, and a report is refused first. The calls of one read that wait for the same block
  share one place.
- **Test.** `PolledLoopTest` and `WaitingUpdatesTest.aWideReplicatedReadTakesNoUpdatesPlace`, which failed without the fix. The scripts are
  `metrics-stall-updates` and `replicated-reads-refuse-updates`.
- **Cost.** One more look at the clock in each poll.
