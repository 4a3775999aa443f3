# Bug 187: a node on an empty disk admitted a group that had never run

Found by the tester of the fixes to starts and votes (a model).

## How it showed

While `group add` waited for its machines, an old replica started on an empty disk. Following a table and `deploy` then failed,
since g1 had no leader.

## Cause

With no stored roster, the node knew no epoch but the file's, and spread it. This was left of [bug 47](bug-047-unfinished-file.md).

## Fix

A command records the topology that it began from in `cluster.toml`, as `unfinished_from`, until it finishes. A node that is part of
that topology starts under it, unless it has stored a later one. The upgrade, and a file that 0.2.0 left unfinished, have no such
note, so an empty disk still takes their epoch.

## Test

`HeldBackEpochTest.anEmptyDiskAdmitsNoGroupThatHasNotStarted`, seen to fail without the fix.

## Scripts

`empty-disk-admits-unstarted-group` passes, also with `CONTROL=1`. `restart-admits-unstarted-group` still passes, and so does
`unaccepted-file-splits-cluster` in `system-tests/src/test/scripts`.

## Cost

One more line in an unfinished `cluster.toml` and in the agreed change, only from cluster version 3.
