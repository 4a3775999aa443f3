# 3471: An archive deleted its only whole base

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** In a copy of a mirror, the newest base had its manifest, and lacked a checkpoint. The archive took no new base, and deleted the older one after `--keep` (`half-copied-base-prunes-the-whole-one`).
- **Cause.** A base counted as finished if it had its manifest.
- **Fix.** A base counts only with every group's file, and `--list` names one that it lacks. A starting archive reads the base and every later file, and takes a new base if one is unsound. Just before any deletion, the base that takes the files' place is read whole again.
- **Test.** `ArchiveFolderTest.aHalfCopiedBase…`, `aBaseThatWasDamaged…` and `aDamagedFileOfBlocks…` failed without the fix.
- **Cost.** Each base is read once more. After a start, `archive_lag_ms` grows until the reading has ended, though moments are saved meanwhile.
