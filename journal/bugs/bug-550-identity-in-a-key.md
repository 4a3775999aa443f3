# Bug 550: chance still decided whether a key's `equals` was called

- **Found by** the tester of [bug 141](bug-141-equals-order-differs.md)'s fix (a model), by reading. 0.3.0 has it too.
- **How it showed.** A set took 120,000 keys of the form `List.of(counter, new Node())`, where `Node` has no `hashCode`. In four runs of one read,
  the counter's `equals` was called 0, 4 or 5 times.
- **Cause.** Such a key's hash held the JVM's identity hash of the part. Among that many, a few meet by chance.
- **Options.** Hashing the part to 0, as a record does, would make a set of pairs of nodes quadratic, which programs of 0.3.0 may rely on not to be.
  Comparing the parts by identity before `equals` has no order to go by inside a set.
- **Fix.** Each table numbers such parts as it meets them, and hashes the number (`Identities`). A new part costs one step and 40 bytes.
- **Test.** `CollidingKeysTest.anIdentityInsideAKeyMakesNoChanceCollision` failed without the fix.

## A large crowd was too cheap

Since bug 141's fix, each lookup sorted all the keys of its hash, and `CostlyCallsTest` ran into `update_cpu_ms` on a busy machine. Now the JDK's
tree is kept in the order of insertion, so one pass sorts them, and each key past the 256th costs two more steps. These are the milliseconds in which a method
spent its whole budget on keys of one hash, in three runs on a busy machine.

| Keys | 0.3.0 | With the sort | In one pass | And at the new price |
|---|---|---|---|---|
| Records that hold a bare object | 42-81 | 670-1,220 | 234-282 | 89-143 |
| A class with a cheap `equals` | 250-268 | 2,843-3,541 | 535-1,077 | 258-404 |

A set can now take about 2,900 such records in one call, where it could take 3,600.
