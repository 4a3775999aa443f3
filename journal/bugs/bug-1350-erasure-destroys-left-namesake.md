# 1350: An erasure destroyed a field of an unrelated record with the same simple name

**Found by:** a tester of the fix of 1343 (a model), with the script `erasure-destroys-left-namesake`.

**How it showed:** While a rollback had left the service `invoices` behind, `--erase Item.price`, meant for
`Catalog.Item`, also deleted every price of `Invoices.Item`. The fix of 1343 caused this, so no release has it.
The script `erasure-destroys-former-namesake` shows the same through a record's former name.

**Cause:** The history of types had only simple names, and an equal name was taken as proof.

**Fix:** The history has class names. Data without code loses a field only if its class is the named record's own, or
the last that had the field in that record's place. One rule covers the rest, and 1351 to 1353 too: the deployment is
refused if, after what it erases, a value would still hold the field where the jar has no code, in a record that may be
the named one. The deployment's fence now holds writes to the tables that the jar lacks to that rule.

**Test:** `ErasedLeftoversTest.aLeftRecordThatOnlyHasTheSameSimpleNameKeepsItsField`, seen to fail without the fix and
to pass with it.

**Cost:** An erasure first reads the left tables that may hold its field. After a refusal, the operator erases with a
jar that can read the data, or deletes the data.
