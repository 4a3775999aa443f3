# Bug 157: a delayed first request of `load` overwrote later updates

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** A gateway held one request up until after a merge to one shard. It then ran, and put 100 over an acknowledged 250.
- **Cause.** The request that asked for the shards was an update under a key of its own, and was left in doubt.
- **Fix.** A load asks for the shards with a read, which can store nothing, and takes them only from a `not_found`, whose text no service
  can choose. It checks their number. A shard refuses, unrun, a list that has rows of another shard, and the client sorts those anew.
- **Test.** `load.test.ts`, which failed without the fix. The script is `load-late-probe-overwrites`.
- **Cost.** None.
