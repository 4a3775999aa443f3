# 1762: A folder that hung at a shared node's start kept all of its groups from serving

Found by the tester of shared nodes (a model).

## How it showed

Two groups of one shared a node, and the syncs of one folder hung while it started. The node never listened.

## Cause

The node's thread took each replica's folder, replayed the journal into it and recovered it, and waited for each without end. It did
the same for a replica that was added later.

## Fix

Each of those steps is a job on another thread, which the node leaves behind once a call has lasted 3 s (`FolderPatience`). The replica
then counts as failed, its batches are kept as for any folder that fails, and its next life begins once that job has ended. The journal's
replay is split, so that a job which is left behind touches only its replica's folder.

## Test

`HungFolderTest` failed without the fix, and passes with it. `JournalTest.aReplayThatHangsAndEndsBesideTheNextJournalLosesNothing` has
the replay that ends late. The script `hung-folder-stops-start` hangs each of the three steps.

## Cost

The node still waits 3 s for each such folder, also when a replica is added to it. A replica whose disk is merely that slow is recovered
twice. `/v1/ready` waits a minute for such a replica, so that a rolling restart does not go on without it.

## What is left

By reading only: the node lists its own folder, and looks at each entry, so a mount point that does not even answer that still stops it.
