# Bug 189: an update that takes a list of another service's records could no longer be called

- **Found by** the tester of the fixes to the clients (a model).
- **How it showed.** A payroll that only sends each record on was `not_found` at every shard. It had worked in 0.2.0.
- **Cause.** The fix of bug 151 took every list of records with a `@ShardKey` for a bulk load.
- **Fix.** Only an update whose idempotency key begins with `stillframe-load-` is checked, and the clients give their loads such keys. The
  key reaches every leader, so no message had to change.
- **Test.** `BulkRowsTest.butOnlyInALoad`, which failed without the fix. The script is `list-of-others-records-refused`.
- **Cost.** None.
