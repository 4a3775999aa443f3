# 1387: Service code caught a damaged page, and committed a wrong sum

**Found by** a tester of 0.4.0 (a model), with the script `caught-damaged-page-commits`.

**How it showed.** In a group of one, an update with `catch (Throwable)` met a damaged page, and committed 90 as the sum of twelve tens.

**Cause.** The meter kept only the JVM's own errors from a service's handlers. `DamagedPage` stopped the replica only if the service let it out, and `PageMiss` could become a `service_error`.

**Fix.** Both are now a `PlatformError`, which no handler of service code sees, and which nothing that runs service code turns into an outcome.
A run that has missed too many pages is halted. Before, it was thrown a `PageMiss`, which a backfill did not catch between its rows.

**Test.** `ServiceBorderTest.anUpdateCannotCatchADamagedPage`, for a plain and an atomic update. Both failed before the fix, and pass with it.

**Cost.** None.
