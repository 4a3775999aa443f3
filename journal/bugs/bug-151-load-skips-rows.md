# Bug 151: during a split, `load` gave rows to the wrong shard, and reported success

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** A load that changes the rows that exist returned 2,000, and about 500 kept their old value.
- **Cause.** Nothing checked a list that was sent to a named shard. The client counted on a `put` in the wrong shard to throw, but a `get`
  there only finds nothing.
- **Fix.** A load asks for the shards with a read, which can store nothing, and takes them only from a `not_found`, whose text no service
  can choose. It checks their number. A shard refuses, unrun, a list that has rows of another shard, and the client sorts those anew.
- **Test.** `BulkRowsTest`, which failed without the fix. The script is `load-skips-rows-in-reshard`.
- **Cost.** None, since bug 189 limited the check to the updates of a load.
