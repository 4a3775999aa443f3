# Bug 108: the same call was "another call", and a `Buffer` could not be sent

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0.
- **How it showed.** 10 of 12 retries from a new JVM were refused as another call. A `Buffer` arrived as an object.
- **Cause.** `Map.of` has another order in each JVM, and the Java client sent that order. `JSON.stringify` calls `Buffer.toJSON` before it
  asks the replacer.
- **Fix.** The Java client sorts a set or map that has no order, as the cluster does. The TypeScript client looks at the value before
  `toJSON`. It also sends a `Date` as a key.
- **Test.** `OwnRecordsTest.aSetOrMapWithNoOrderIsSentSortedAsInsideTheCluster`, and a case of `json.test.ts`. Both failed without the fix.
  The scripts are `retry-from-new-process` and `typescript-buffer`.
- **Cost.** A retry that crosses the upgrade of a Java client may be refused as another call if its argument has a hash set or map.
