# 3473: A full archive never deleted anything

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** A restart with a far shorter `--keep` freed nothing (`full-archive-never-deletes`).
- **Cause.** Tidying ran only after a moment had been saved.
- **Fix.** It has its own timer, which begins once a node has said that the folder is this cluster's. A try writes nothing before that. A start also deletes the draft of a base.
- **Test.** `ArchiveFolderTest.aFullFolderIsTidiedAndThenSavedTo` failed without the fix.
