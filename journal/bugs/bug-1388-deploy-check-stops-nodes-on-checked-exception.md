# 1388: A deployment's check stopped nodes on a checked exception

**Found by** a tester of 0.4.0 (a model), with the script `deploy-check-stops-nodes-on-checked-exception`.

**How it showed.** A new constructor refused a stored row with a checked exception that it did not declare. Two tries of the deployment stopped two of three nodes.

**Cause.** Six places tried service code and caught only `RuntimeException` and `AssertionError`. They checked stored rows, index entries, new fields and their examples, a fill's rows, and what an update stores.

**Fix.** None of them lists classes any more. They use `Program.failureOf`, or inside a run they catch all but an exhausted stack or heap.
Reading for the same mistake found one more way to stop a node: an exception's own `getStackTrace` ran after its call had ended. Such an exception is now logged without a stack.

**Tests.** `ServiceBorderTest.aJarIsRefusedWhateverItsCodeThrows` and `noCodeOfAnExceptionRunsOnceItsCallHasEnded`, which failed before the fix and pass with it.

**Cost.** None.
