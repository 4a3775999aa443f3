# Bug 190: the Java client sorted some sets and maps that have an order

- **Found by** the tester of the fixes to the clients (a model).
- **How it showed.** `linkedHashSet.reversed()` was stored in ascending order.
- **Cause.** The fix of bug 108 asked the spliterator, and those views do not report their order.
- **Fix.** Whatever is sequenced keeps its order, and so does a `CopyOnWriteArraySet`. Inside the cluster such a view is still sorted, as
  the manual says.
- **Test.** `OwnRecordsTest.soDoesAViewOfOne`, which failed without the fix. The script is `java-sorts-ordered-set`.
- **Cost.** None.
