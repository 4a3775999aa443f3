# Bug 152: `load` failed when a service was split from one shard

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** `service_error` at 6 of 6 splits.
- **Cause.** With one shard, the request that asked for the shards was a real update. It waited out the split and ran in a smaller shard.
- **Fix.** A load asks for the shards with a read, which can store nothing, and takes them only from a `not_found`, whose text no service
  can choose. It checks their number. A shard refuses, unrun, a list that has rows of another shard, and the client sorts those anew.
- **Test.** `BulkRowsTest` and `load.test.ts`, which failed without the fix. The script is `load-fails-in-reshard`.
- **Cost.** One more request for each batch of a service with one shard.
