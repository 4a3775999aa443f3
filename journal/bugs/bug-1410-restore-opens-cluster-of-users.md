# 1410: A restored cluster of users was open to all

Found by a tester of 0.4.0 (a model).

## How it showed

After a restore on the same port, a caller with no key read a user's row and deleted it.

## Cause

A backup did not say that its cluster needed keys.

## Fix

`backup.toml` has `keys_required`, by the folder's file or any source's own word, and TLS counts too. `restore` keeps it. An older
backup counts as needing keys if its application has a method for users, or cannot be loaded.

## Test

`EndedAccessTest.aClusterThatHasHadUsersStaysClosedAndSoDoesItsBackup` fails on 0.4.0, and passes now. The scripts are
`restore-opens-cluster-of-users` and `old-backup-opens-cluster-of-users`.

## Cost

A new entry in `backup.toml`. A backup of a cluster with TLS needs `client.key` when it is restored on loopback.
