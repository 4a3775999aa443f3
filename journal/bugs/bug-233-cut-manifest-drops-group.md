# Bug 233: `restore` took a `backup.toml` that was cut short, and left groups out

Found by the tester of the operator's tools (a model).

## How it showed

The file ended after the first group's digest. `restore` made a cluster of one group, which `status` called healthy.

## Cause

A group with no digest counts as removed, and `[limits]` could be missing.

## Fix

Every release has written `[limits]` after the digests, so a file without it is refused, as is one that ends inside a line. One that is cut
between two limits restores every group, with the defaults for the limits that it lacks.

## Test

`BackupTest.aBackupThatIsDamagedMixedOrOfAnotherShapeMakesNoCluster`, seen to fail without the fix.

## Scripts

`cut-manifest-drops-group` passes, also with `CONTROL=1`.

## Cost

None.
