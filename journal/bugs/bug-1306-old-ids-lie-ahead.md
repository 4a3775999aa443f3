# 1306: Ids that 0.4.0 had given out would have been given again

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** After bug 1305, a group's next ids may already be the keys of rows. The script
`old-ids-are-not-given-again` has the real 0.4.0 do that, also in a group that was added.

**Cause.** That of bug 1305, whose fix does not move any count.

**Fix.** When a group's state leaves cluster version 4, its count steps ahead by 2^34. `OldIds` says why that passes
every count in use with no word from the other groups. It assumes that no group has made over 12 billion ids since its
last leap. A restore already leaps past the highest count of all groups.

**Test.** `FourthReleaseTest.noIdThatItGaveOutIsGivenAgainAfterTheUpgrade`, on data that 0.4.0 recorded. It fails
without the step, and passes with it.

**Cost.** After an upgrade from 0.4.0, ids are above 17 trillion. Rows that were overwritten cannot be brought back.
