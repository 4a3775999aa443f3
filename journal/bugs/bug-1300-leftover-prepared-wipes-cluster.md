# 1300: A leftover `prepared/` wiped every replica at a clean restart

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** Nodes on empty volumes had waited for an upgrade, and the cluster was then made anew on those
volumes. Its first clean restart lost all 20 acknowledged updates, on all three replicas.

**Cause.** `Conversion.finish` took the mere presence of `data/prepared` beside a current roster for a conversion under
way, and deleted the live vote, log and checkpoints as old files.

**Fix.** The process that prepared the files vouches for them just before it goes on, with the file `data/converting`.
Nothing is replaced without that file, and every start deletes it before a replica runs. A disk with nothing to convert
gets no `prepared/` at all.

**Test.** The system tests' `ConversionTest.aLeftoverFolderReplacesNothingOfANodeThatHasServed`. It failed before the
fix, and passes with it.

**Cost.** One more file during a conversion, and one more sync at each start.
