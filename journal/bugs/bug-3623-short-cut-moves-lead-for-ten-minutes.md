# 3623: after a short cut of links, the preferred leader stayed away for ten minutes

**Found by** a tester of [the fix of 3550](bug-3550-cut-links-stop-updates-that-read.md) (a model).

**How it showed.** In `short-cut-moves-lead-for-ten-minutes`, a cut of 6 s moved a lead, which had not returned 90 s after the repair.

**Cause.** `CutLinks` declined the lead once, for as long as an overloaded leader does. On a shared node that is 15 s, so there the lead would also have come back while the cut lasted.

**Fix.** It declines for 15 s at a time, for as long as it has a link that is cut.

**Test.** `CutOffReadsTest.p8ALeaderThatReachesOnlyItsGroupHandsOverAndIsNamedUntilItsLinksHeal` now also awaits the lead's return. In the script it returns 20 s after the repair.

**Cost.** None.
