# Bug 164: after a lost reply and a split, `load` ran its rows twice

- **Found by** the tester of the operator's tools (a model), before 0.3.0.
- **How it showed.** Each account had 200 for 100, and `load` reported success.
- **Cause.** The clients took an `outcome_unknown` whose last attempt had listed the shards for "not run", and sent the rows again under
  new keys.
- **Fix.** A load asks for the shards with a read, which can store nothing, and takes them only from a `not_found`, whose text no service
  can choose. It checks their number. A shard refuses, unrun, a list that has rows of another shard, and the client sorts those anew. Rows
  that are in doubt end the load.
- **Test.** `load.test.ts`, which failed without the fix, and `BulkLoadTest`. The script is `load-runs-twice-after-split`.
- **Cost.** None.
