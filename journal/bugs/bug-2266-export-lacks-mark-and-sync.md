# Bug 2266: an export lacked a byte order mark, and a sync

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

By Excel's rule for CSV files, "Zoë" was read in the system's code page. And the parent folders that `export` made were not synced, so a loss of power could take a finished export.

## Cause

Neither was written.

## Fix

`csv` begins with the mark, and `verbatim_csv` does not. `Staging` makes its folders with `DataFolder.createDurably`.

## Test

`TableExportTest` has the mark. No test cuts the power.

## Cost

None.
