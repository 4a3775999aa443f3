# 3413: With two sets of nodes, old disks outvoted a zone that knew better

A tester of the fixes of old disks (a model) showed it with `absent-zone-knows-better-in-two-sets`.

## How it showed

The story of [bug 3408](bug-3408-two-old-disks-outvote-one.md), on six hosts in three zones. All 12 acknowledged updates were gone, and every group was healthy.

## Cause

A group left the judgement of its disks to its witnesses if they were on other hosts. But snapshots go by zone, so the witnesses had gone back too.

## Fix

The first fix had a group judge its own disks also if its witnesses were in its zones. `absent-hosts-know-better-in-two-sets` then showed the same loss on hosts with no zones.
Now [every group judges its own disks](../old-volumes.md), and the guess is gone.

## Test

`OldVolumesTest.soDoesAZoneThoughTheWitnessesAreOnOtherHosts` and `soDoHostsThatHaveNothingInCommon`.

## Cost

The cost of bug 3408 now applies to all groups: with one right disk beside two old ones, they wait for another disk or for consent.
