# 2320: The archive of groups that were far apart had mostly gaps

- **Found by** reading the new archive's deadlines, before any release.
- **How it showed.** With 450 ms of delay between groups, a moment was saved only every 4 s.
- **Cause.** A replica gave up on a fresh frame after 0.8 s. The archive's own deadline for frames also shrank with each quick batch of blocks.
- **Fix.** A replica tries for as long as a moment can be of use, which is 3 s. Frames and blocks each have their own deadline.
- **Test.** `ArchiveTest.everyTimeCanBeRestoredThoughGroupsAreFarApart` failed before.
