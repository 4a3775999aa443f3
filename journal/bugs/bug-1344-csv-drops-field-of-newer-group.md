# 1344: A CSV export lacked a field that only some groups had

**Found by:** a tester of 0.4.0 (a model), with the script `csv-drops-field-of-newer-group`.

**How it showed:** After a deployment was cut short, 8 rows had a `credit`, and the export succeeded with no such
column.

**Cause:** The columns came from the first page, whose group ran the older jar, and `Csv` dropped any other field.

**Fix:** `Csv` reports each field for which it had no column, and the file is written again with those until none is
missed.

**Test:** `TableExportTest.aCsvHasTheFieldsThatOnlyAnotherGroupsVersionHas`, seen to fail without the fix and to pass
with it.

**Cost:** The file is written twice if the groups differ.
