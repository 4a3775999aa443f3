# 3260 and 3261: an update that was ready yielded until its deadline

**Found by** the simulator, in seeds 4300019 and 4301027 at `71875248`, and 4012218 at `c2651907`. [They were traced earlier](../seeds-0.6.0.md#found-too-late-to-fix), all but 4301027.

**Cause.** Once its patience was spent, an update that had called reads still yielded to any claim that named no other groups than it had read itself. A claimant that waited for a slow reader, or for its frame's order, named none.

**Fix.** No update that has spent its patience yields in the last 1.25 `hold_ms` before its deadline, which its commit and its reply may need. Naming the readers and the timekeepers in claims would have left the next unnamed wait to do the same.

**Test.** `StuckClaimantTest` ends in `deadline` without the fix. All three seeds pass on their own commits with only this change added.

**Cost.** A claimant can lose one more try to an update that is about to miss its deadline.
