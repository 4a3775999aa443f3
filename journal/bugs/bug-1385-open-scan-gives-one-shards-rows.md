# 1385: A routed scan with an open end gave one shard's rows

**Found by** a tester of 0.4.0 (a model), with the script `open-scan-gives-one-shards-rows`.

**How it showed.** Routed scans gave 20 of the 100 rows since a day, 10 of the 100 before it, and 30 of all 200. The manual allowed that.

**Cause.** Neither a missing bound nor an empty prefix was checked.

**Fix.** That of [bug 1383](bug-1383-scan-into-next-shard-key-misses-rows.md). An open end passes only if the scan reaches its limit within one shard key, or no shard key can lie beyond.

**Tests.** `WholeScansTest` and `WrongShardTest.aScanOfRowsThatLieInEveryShardFailsThoughItFindsSome`, which failed before the fix and pass with it.

**Cost.** Code that left the far end open, and stopped at the first row of another shard key, now fails. The error says to use `scanPrefix`, or to give both bounds.
