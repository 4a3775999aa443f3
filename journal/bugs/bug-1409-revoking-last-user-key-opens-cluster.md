# 1409: Revoking the last key for users opened the cluster

Found by a tester of 0.4.0 (a model).

## How it showed

A caller with no key then read a user's cart through a method for programs.

## Cause

Whether calls need a key was inferred from the present keys.

## Fix

The first key for users writes `keys_required = true` into `cluster.toml`, and each node keeps that in `data/revocations.toml`.
Nothing takes it back.

## Test

`EndedAccessTest.aClusterThatHasHadUsersStaysClosedAndSoDoesItsBackup` failed without the fix, and passes with it. The script is
`revoking-last-user-key-opens-cluster`.

## Cost

A new entry in `cluster.toml`. A cluster for development that has tried end users needs keys from then on.
