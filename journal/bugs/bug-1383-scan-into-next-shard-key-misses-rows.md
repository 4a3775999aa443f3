# 1383: A scan into the next shard key gave a part of its rows

**Found by** a tester of 0.4.0 (a model), with the script `scan-into-next-shard-key-misses-rows`.

**How it showed.** In a table sharded by day, a routed scan from noon to noon gave 12 of 24 rows. A search by the start of a name gave 5 of 10.

**Cause.** A range passed unless it was known to cover several shard keys. The check ignored the components after the shard key, and took any longer text for the next one.

**Fix.** A routed scan must now be shown to lie within one shard key. `KeyBounds` decides that for all types alike, from the numbers and texts that a key sorts by.
A scan that reaches its limit is judged only up to its last row, so some that were refused now pass. Reads, compiled reads, updates, handlers and backfills all take this one path in `Run`.
Proofs now have format 4, so that a saved proof of a scan which 0.4.0 allowed still verifies, and no node can make a new one.

**What remains.** The manual promises that a range may run from `(n, 0)` to `(n + 1, 0)`, so zero counts as the start of a number. Such a range has room for rows of `n + 1` with
negative numbers, and misses them if they lie in another shard. It is refused if its lower bound shows that negative numbers are in use. To know more, the scan would have to ask the next key's group, and so
would wait for a group that it does not need.

**Tests.** `WholeScansTest.aScanIsWholeOrRefused` failed for each of its twelve types before the fix, and passes with it. `KeyBoundsTest` tries every range of a small key.

**Cost.** A range that ends at a text plus any character but `\0`, or at a later instant than the very next, is now refused even if no row lies between. An older verifier cannot read new proofs.
