# 3368: A node that answered but did no work was never repaired

- **How it showed.** A tester of self-repair (a model) hung a shared node's disk for good. `status` called every group healthy, and the spare stayed idle for 70 s (`hung-disk-is-never-repaired`). Nor did a repair come for one replica whose files all failed.
- **Cause.** A replica watched only its own folder, but its log is synced in its node's journal. And a node answered the controller's pings whatever the state of its replicas.
- **Fix.** A replica's disk is hung if its log has waited 3 s for a sync, wherever that is. A node with a hung or failed replica answers no ping, and says so in the roll call, so its repair need not wait for the others to miss it. A failed replica counts until it has run for a quarter of `repair_after_ms`, and so does one that has just started and not caught up, since its process may die at each start. Bug 3370 narrows both rules. A controller on such a node hands over first.
- **Test.** `RepairTest.aNodeThatAnswersButSyncsNothing…`, `soIsOneWithAReplicaThatKeepsFailing` and `soIsOneThatDiesAtEachStart…`, with two planted bugs.
- **Cost.** One replica that keeps failing has its whole node replaced.
