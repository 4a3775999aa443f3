# 1428: A restored cluster that needs keys denied a keyless retry

Found by the tester of the fixes to time (a model).

## How it showed

A keyless backup of 0.4.0 had a method for users, so it was restored as needing keys. The retry of an update that had run was
refused under every key.

## Cause

The fixes of bugs 1410 and 1368 met. `anonymous.key` was written only where TLS was new.

## Fix

`restore` writes it whenever the new cluster needs keys.

## Test

`EndedAccessTest.aClusterThatHasHadUsersStaysClosedAndSoDoesItsBackup` failed without the fix, and passes with it. The script is
`old-backup-of-users-denies-retry`.

## Cost

None.
