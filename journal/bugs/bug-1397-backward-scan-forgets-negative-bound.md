# 1397: A backward scan that reached its limit forgot its negative lower bound

**Found by** a tester of the fixes (a model), with the script `backward-scan-forgets-negative-bound`.

**How it showed.** A backward scan from `(m, -3)` to `(m + 1, 0)` gave the last rows of `m`, and not the negative ones of `m + 1`, with no error.

**Cause.** The fix of bug 1383 judged such a scan from its last row, which was not negative, and so took zero for the start of the next shard key.

**Fix.** `KeyBounds` also asks the lower bound that the code gave.

**Test.** The range "back from negatives of next" in `WholeScansTest`, which failed before the fix and passes with it.

**Cost.** None.
