# 3872: An archive that knew of lost updates told no node

A part of [bug 24](../no-fix.md#24-disks-that-go-back-with-no-witness), which a reviewer of the known failures (a model) pointed out. `only-an-archive-knows-better` shows it.

## How it showed

All nodes started on old copies, and served. The archive began a new series, and only its own log said that a group "may have lost updates".

## Cause

Nodes do not know where an archive is, and it told them nothing.

## Fix

From its start or a failed try until its next moment, an archive's questions have the stamp of the group's last saved block, and the name of its cluster. A replica of that cluster passes the stamp to the other voters,
who treat it as a reader's. A group that has not elected yet waits for its disks. One that has stops, and waits for consent.

No group waits for an archive, since nodes cannot know that there is one. So a group may serve until the archive's next try, and what it takes then is at risk.
This fix left two losses, [3930](bug-3930-archive-stopped-only-the-first-group.md) and [3931](bug-3931-paused-archive-told-no-node.md).

## Test

`OldVolumesTest.soDoesAnArchive`, which also restarts sound disks beside it, before and after the consent.

## Cost

It waits for cluster version 7. To put a whole cluster back on purpose beside its archive now takes consent.
