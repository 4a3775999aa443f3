# 1309: One kill in a replica's first start kept a shared node from ever starting

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** A shared node was killed at its first sync in a new folder. Every later start said that the folder
had lost its identity, and exited.

**Cause.** `DataFolder.list` included the folder's own `text-draft`, so the folder did not count as empty.

**Fix.** The list leaves the draft out, as it does the lock.

**Test.** `DamagedFolderTest.aDraftThatAKillHasLeftInANewFolderIsNobodysData` fails without the fix, and passes with it.

**Cost.** None.
