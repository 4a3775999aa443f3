# Bug 156: `load` took a constructor's error for the list of shards

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** One row quoted the text of that list. `load` returned 2,000, and the table had one row.
- **Cause.** The clients looked for the list at the end of any `bad_request`, and dropped the rows past its end.
- **Fix.** A load asks for the shards with a read, which can store nothing, and takes them only from a `not_found`, whose text no service
  can choose. It checks their number. A shard refuses, unrun, a list that has rows of another shard, and the client sorts those anew.
- **Test.** `load.test.ts` and `BulkRowsTest`, which failed without the fix, and `BulkLoadTest`. The script is
  `load-takes-error-for-shards`.
- **Cost.** None.
