# 3873: An upgrade from 0.5.0 took disks older than its own check had seen

A part of [bug 24](../no-fix.md#24-disks-that-go-back-with-no-witness), which a reviewer of the known failures (a model) pointed out. `upgrade-takes-old-disks` shows it.

## How it showed

The nodes of a cluster of 0.5.0 were started on the new release, but on old copies. `upgrade` succeeded, without the later updates.

## Cause

Those releases have no witnesses, and `upgrade --check` kept nothing of what it had read.

## Fix

The check saves each group's height in `checked-heights.toml`. A waiting node says where its log ends, and `upgrade` refuses, while the way back is open, if a group's longest log ends earlier.

## Test

`UpgradeTest.disksFromBeforeTheCheckHoldItUp`.

## Cost

The check needs a folder that it can write to. It does not cover copies that are later than the check, or an upgrade from another folder.
