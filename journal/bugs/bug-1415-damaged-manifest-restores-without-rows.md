# 1415: A damaged manifest restored a cluster without its rows

Found by the tester of the operator's tools (a model).

## How it showed

One flipped bit made `founding_groups` 2 for 3. `restore` succeeded, every group was healthy, and 19 of 30 acknowledged rows read
as absent.

## Cause

`backup.toml` had no checksum, though it decides where every unmoved shard lies.

## Fix

The manifest has a checksum of its lines. One from an earlier release is held to its states instead: it is refused if its rows fit
another number of founding groups and not its own, or if it lacks the group of an unmoved shard. Damage to such a manifest's
limits or frame cannot be told from what was written.

## Test

`DamagedManifestTest` failed without the fix, and passes with it. The script is `damaged-manifest-restores-without-rows`.

## Cost

A new entry in `backup.toml`, which can no longer be edited. Restoring an earlier release's backup loads its jars in the command.
