# 1340: A rollback deleted 970 of 1,000 rows unasked

**Found by:** a tester of 0.4.0 (a model), with the script `rollback-to-expiry-deletes-rows`.

**How it showed:** Version 1 kept invoices for 30 days, and version 2 for ten years. Five seconds of a rollback deleted
most of them.

**Cause:** No check of a deployment looked at expiries, and the leader applied the new one at once. A new jar that added
or shortened an expiry or named another field did the same, as did a left-behind table that returned with one.

**Fix:** `StoredDataCheck` refuses a jar under which any stored row is due sooner than it was, unless `--expire` names
the table. That check is also the fence, so no row slips in before the activation. `Consent` carries both `--erase` and
`--expire`. `LeftExpiries` keeps the expiry of a table that a rollback leaves, so it returns freely with that one.

**Test:** `ChangedExpiryTest`, seen to fail without the fix and to pass with it.

**Cost:** Such a deployment reads the table once. Without consent, updates that would store a row that is due sooner are
`unavailable` while it runs. A table that 0.4.0 left behind has no expiry on record, so it needs `--expire` to return
with one.
