# 3413: With two sets of nodes, old disks outvoted a zone that knew better

A tester of the fixes of old disks (a model) showed it with `absent-zone-knows-better-in-two-sets`.

## How it showed

The story of [bug 3408](bug-3408-two-old-disks-outvote-one.md), on six hosts in three zones. All 12 acknowledged updates were gone, and every group was healthy.

## Cause

A group left the judgement of its disks to its witnesses if they were on other hosts. But snapshots go by zone, so the witnesses had gone back too.

## Fix

A group also judges its own disks if all its witnesses are mostly in its zones.

## Test

`OldVolumesTest.soDoesAZoneThoughTheWitnessesAreOnOtherHosts`.

## Cost

The cost of bug 3408 now applies to those groups: with one right disk beside two old ones, they wait for another disk or for consent.

## What is left

Sets on hosts with no zones, or in different zones, can go back together too, and so can separate nodes on one host. `absent-hosts-know-better-in-two-sets` shows the first.
Two fixes are left to try. Every group could judge its own disks, which gives up `WaitingGroupTest.oneRightDiskIsEnoughBesideOldOnes`. Or witnesses could overrule it only if they have not found their own majority old, which needs a new standing for such a disk.
