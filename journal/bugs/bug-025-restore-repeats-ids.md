# Bug 25: a restore issued ids again

Found by an earlier tester (a model).

## How it showed

Ids that the old cluster gave after the backup were given to other rows.

## Cause

The count of ids went on from the backup's.

## Fix

`Restoration` leaps the count of every group by a random amount, at least 2^36, above the highest in the backup. Groups that
are added later start from it. Two restores of one backup differ by chance, so their ids can meet only after one has issued
as many as lie between them.

## Test

`BackupTest.noRestoreGivesAnIdThatTheOldClusterOrAnotherRestoreGave`, seen to fail without the leap.

## Scripts

`restore-repeats-ids` passes. It has no control.

## Cost

Ids are longer after a restore.
