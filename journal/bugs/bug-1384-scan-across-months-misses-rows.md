# 1384: A scan across months or instants gave a part of its rows

**Found by** a tester of 0.4.0 (a model), with the script `scan-across-months-misses-rows`.

**How it showed.** Routed scans over twelve `YearMonth`s and twelve `Instant`s gave 4 and 2 of their 12 rows, with no error.

**Cause.** Only whole numbers, strings and dates could say that two keys are apart. For every other type, any two counted as neighbours.

**Fix.** That of [bug 1383](bug-1383-scan-into-next-shard-key-misses-rows.md), with the same cost. Each type of key must list its parts, so none can go unchecked.

**Test.** `WholeScansTest.aScanIsWholeOrRefused`, which failed before the fix and passes with it.
