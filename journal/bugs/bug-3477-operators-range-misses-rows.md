# 3477: An operator's range of UUIDs missed rows

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** From the nil UUID to the greatest, `export --from` and `rows` gave 0 of 16 rows, with status 0 (`operators-uuid-range-misses-rows`).
- **Cause.** Only services' scans passed `KeyRanges`.
- **Fix.** An operator's bounds pass it too, also those with only their first fields. A start after the end is refused.
- **Test.** `OperatorsExportTest.aRangeThatWasWrittenForAnotherOrderIsRefused` failed without the fix.
- **Cost.** A reversed range used to give no rows. `ArchiveTest` and `AdminRowsTest` now expect the refusal, and an empty range to give none.
