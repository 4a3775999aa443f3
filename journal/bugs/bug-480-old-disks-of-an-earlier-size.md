# Bug 480: after growth from three replicas to seven, the three old disks served as a minority

- **Found by** the fixer of [bug 40](bug-040-old-sole-disk.md) (a model), by asking the same of other sizes.
- **How it showed.** The three first hosts came back from a snapshot, with their old `cluster.toml`, while the four others were down. They elected a leader, and acknowledged updates
  that the group never had. The promises allow three old copies among seven.
- **Cause.** To them it is a power cut of a group of three. The same holds for two among five. One old disk of two or three cannot act alone, since restarted replicas need every voter.
- **Fix.** `replicas` refuses more than twice the smallest size that the groups have had, and names the steps by [a final backup](../final-backup.md).
- **Test.** `GrowthLimitTest`, and the script `old-disks-of-three-among-seven`, in which 0.3.0 lost 205 of 5,573 acknowledged updates.
- **What remains.** Clusters that have grown so already. A growth from two replicas to three by 0.3.0 left no note, so such a cluster counts as having begun with three.
