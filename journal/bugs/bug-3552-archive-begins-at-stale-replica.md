# 3552: the archive began each new series at a replica that was left behind

**Found by** the simulator, in seed 4401950 at `cee5240e`. It was a part of bug 3271.

**How it showed.** The archive began a new series every few seconds, and saved no moment. In the seed, two removed replicas still ran. One follower that is cut off from its group does the same, if the archive was asking it.

**Cause.** A series begins at the newest block of the replica that the archive is asking, which here was an old one. That replica had no later blocks, and the others no longer had the next. Having tried each in turn, the archive was back at the first.

**Fix.** When a series ends for want of blocks, the next begins at the replica that has certified the most.

**Test.** `ArchiveTest.aNewSeriesDoesNotKeepBeginningAtAReplicaThatIsCutOffFromItsGroup` began 14 series in 20 s without the fix, and begins one with it. The seed passes on its own commit with the fixes of 3551, 3552 and 3553 added, as do those two bugs' seeds.
