# 1396: Proofs of 0.4.0 failed once values were copied faithfully

**Found by** a tester of the fixes (a model), with the script `old-proof-of-copied-set-fails`. No release had it.

**How it showed.** Four saved proofs no longer verified. Their reads had met a reversed set, a member's own `equals`, or a constructor that changes its own output.

**Cause.** The fixes of bugs 1380 to 1382 also applied when the verifier ran an old read again.

**Fix.** For a proof of format 3 or earlier, the verifier runs the read under `Version4`. That one scope keeps the earlier rules for sets, copies, scans and pages of an index.

**Test.** `RefusedReadsTest.soDoValuesThatChangedOnTheirWay`, which failed before the fix and passes with it.

**Cost.** None.
