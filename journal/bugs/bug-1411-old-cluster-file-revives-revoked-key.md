# 1411: An old cluster.toml brought a revoked key back

Found by a tester of 0.4.0 (a model).

## How it showed

A revoked key worked again once a node got an older file. `key revoke` also succeeded in an early copy of the folder, while the
key still worked.

## Cause

Nodes believed any list of keys. A folder with no sign of a start was taken for that of a cluster which had never started, and a
later copy for the folder from which the nodes run.

## Fix

`Revocations` is a set that only grows. Commands add to it in `cluster.toml`, and each node keeps the union of all that it has
seen on its disk. A serial number was weighed, and would have let an old copy win after two edits.

A revocation succeeds with no node's word only in the very folder that the nodes last ran from, or with `--never-started`.

A node that loses its disk and also gets an old file still takes the key. That is bug 1413.

## Test

`EndedAccessTest.aRevocationDoesNotTakeAFoldersWordThatNoNodeRuns`, like `KeyWatcherTest.noOlderFileBringsARevokedKeyBack`, failed
without the fix, and passes with it. The script is `old-cluster-file-revives-revoked-key`.

## Cost

One entry in `cluster.toml` for each revoked key, and a small file on each node.
