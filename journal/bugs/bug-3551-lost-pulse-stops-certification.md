# 3551: one pulse of a forgotten history stopped a follower's certification

**Found by** the simulator, in seed 4400478 at `cee5240e`. It was a part of bug 3271.

**How it showed.** After all of a group's disks had gone back, one follower took every block, but stayed at certified height 0 and was never ready.

**Cause.** A pulse of term 1,000,004 was still on its way when the group went back to term 1. `Reporter` keeps the pulse of the highest term, and takes no certificates from lower ones. The new history reached only term 1,000,003.
On real links the pulse would have to come from a leader that outlives the others' return, so this was not shown on real processes.

**Fix.** A replica takes no pulse from a term that its consensus has not reached.

**Test.** `LostPulseTest`.
