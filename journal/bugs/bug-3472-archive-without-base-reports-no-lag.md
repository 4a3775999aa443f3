# 3472: An archive whose files had gone reported no lag

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** Its volume went away, or its only base was moved. It went on saving moments that could not be restored, and no alert fired (`archive-without-base-reports-no-lag`).
- **Cause.** It went by the base in its memory.
- **Fix.** With each moment it looks for its mark, the base's files and the previous file, and each tidying checks the whole way. It ends if the mark has gone, and otherwise takes a new base.
- **Test.** `ArchiveFolderTest.aFileThatVanishes…` and `itEndsWhenItsVolumeGoesAway` failed without the fix.
- **Cost.** A file that vanishes from the middle is noticed only at the next tidying, within ten minutes.
