# 1142: A clock that leapt ahead emptied the archive

- **Found by** reading commit `add0c5520`. No release had the feature.
- **How it showed.** After a leap of more than `--keep`, all but the newest base would have been deleted.
- **Cause.** A file's age was the difference of two readings of the wall clock.
- **Fix.** `Retention` adds up the steps between moments. Each counts by the slower of the wall clock and the stamps, and for a minute at most.
- **Test.** `ArchiveTest.filesGoOnceTheyAreOldButNotWhenTheClockLeaps` fails if steps go by the wall clock.
