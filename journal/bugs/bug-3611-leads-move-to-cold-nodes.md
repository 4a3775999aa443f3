# 3611: a change of leader under load failed calls for up to 13 s

**Found by** a tester of the system at its limits (a model), at `6526b4db`.

**How it showed.** In `short-freeze-moves-leads-to-cold-node`, a freeze of 700 ms failed up to 95,000 calls. On separate nodes, calls failed as leads went back to restarted nodes.

**Cause.** The successor had never led, and the leads then moved back. The groups elected at different moments, and meanwhile stuck pages and the deposed leader set every voter compiling reads. [The journal](../warm-successors.md) has the measurements.

**Fix.** The successor practises on four lent leads. Leads stay where they are while the cluster is busy. A node's groups replace a silent node together. In a crowd, voters get no stuck pages for 1.5 s, and a deposed leader drops its updates' reads.

**Test.** `BusyLeadsTest`, with a planted bug for each rule. The script passes. So does the crawling leader of bug 2822, whose cause was the same.

Three older tests met the new rules, and keep their assertions. `StrainTest` waits 30 s in place of 10 for a lead to return after the load. `LockStepTest` counts its bundles once the practice is over. `FaultyReaderTest` looks for the voters that ran pages after 3 s, in place of 1.5.

**Cost.** Eight handovers in a cluster's first busy half minute, and again after a change of leader or a restart of the successor. A busy cluster's preferred leaders may stay away for good. A lone reader that is cut off amid a crowd gets help from voters 1.5 s later.
No format has changed, but shared nodes keep to the old line until cluster version 7.
