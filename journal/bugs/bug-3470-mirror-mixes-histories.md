# 3470: A mirror of a renewed archive gave an old state, and was pruned early

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** The archive's disk was lost, and the mirror went on from an empty one. `latest` then restored the state from before the loss (`mirror-of-renewed-archive-gives-old-latest`). An archive that went on in that mirror deleted the first history's only base (`mirror-of-renewed-archive-is-pruned-early`).
- **Cause.** An empty folder numbers its moments from 1 again, and everything went by those numbers. So did a standby that went on from an older copy.
- **Fix.** A folder whose numbers contradict its frames is ordered by frame. Ways, spans and deletions follow each file's link to the one before, and nothing goes that a staying moment rests on. [The decision](../archive-folder.md) has the options.
- **Test.** The first three tests of `ArchiveFolderTest`. Two failed without the fix, and the third guards against a mistake that the new order allows, which a planted bug shows.
