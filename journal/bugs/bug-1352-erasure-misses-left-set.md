# 1352: An erasure missed the members of a set in a left table

**Found by:** a tester of the fix of 1343 (a model), with the script `erasure-misses-left-set`.

**How it showed:** A rollback with `--erase User.passport` left a table with a `Set<User>`, which returned with its
passports.

**Cause:** An erasure never changes a set's members or a map's keys, and only tables with code were checked for that.

**Fix:** The search for a field also looks into members and keys, and the rule of 1350 refuses the erasure.

**Test:** `ErasedLeftoversTest.orIfALeftTableHasTheFieldInAKey`, seen to fail without the fix and to pass with it.

**Cost:** Such rows must be deleted before the field can be erased.
