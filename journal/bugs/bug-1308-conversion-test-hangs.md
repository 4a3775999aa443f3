# 1308: With a bug in the conversion, the system tests' `ConversionTest` hung

**Found by.** A developer of 0.4.0 (a model).

**How it showed.** Three bugs that were planted in the conversion of files got no verdict.

**Cause.** `Starts.refusalOf` read a node's output until the node started or refused, and a timeout cannot interrupt
that. The test's `upgrade` commands waited ten minutes for each step.

**Fix.** A node that is expected to refuse is killed after a minute, and any command after five. The test's `upgrade`
commands wait a minute.

**Test.** On the code of 0.4.0, the cases for bugs 1300 and 1302 each failed in about a minute. The three planted bugs
were not recorded, and were not tried again.

**Cost.** None.
