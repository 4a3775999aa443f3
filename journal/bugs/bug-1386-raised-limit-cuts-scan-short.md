# 1386: A node with a lower limit cut a scan short

**Found by** a tester of 0.4.0 (a model), with the script `raised-limit-cuts-scan-short`.

**How it showed.** While `allocation_bytes` was being raised node by node, a scan gave 524,289 of 600,000 rows, and an update stored that count.

**Cause.** A scan is cut off after more rows than a request can pay for, and the budget then refuses it. But the cut came from the node's own limit, and the budget from the caller's.
Unequal heaps could do the same.

**Fix.** Both engines take the cut from `CallTree.affordable`, which is never below the budget that the chain was given.

**Test.** `WholeScansTest.aNodeWithALowerLimitThanItsCallersCutsNoScanShort`, which failed before the fix and passes with it.

**Cost.** None.
