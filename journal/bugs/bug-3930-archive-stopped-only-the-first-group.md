# 3930: An archive stopped only the first group

Found by a tester of the fix of [bug 3872](bug-3872-archive-knew-better.md) (a model). `archive-stops-only-the-first-group` shows it.

## How it showed

All nodes started on old copies beside a running archive. g0 waited for its disks, but g1 served old values and acknowledged updates. Those were lost when the operator put the right disks back, as `status` advised.

## Cause

The stamps rode only on the questions of a try, and a try asks the other groups only once the first has given it a frame. A first group that has heard the archive gives none.

## Fix

Until it saves a moment again, the archive's `Reminders` tell each group its stamp every 250 ms, and turn to another replica when one fails. They do not depend on the tries or on each other.
One reminder with each try would have been less code, but a silent first group can hold up a try for 16 s for each of its replicas.
The tries still carry the stamps too, so no new series begins before every group has heard.

A group can still serve until a reminder reaches it, since no group waits for an archive.

## Test

`OldVolumesTest.anArchiveStopsTheOtherGroupsWhileTheFirstWaits`. `soDoesAnArchive` had checked only the first group.

## Cost

An archive that cannot save sends each group up to four more small requests a second. No format changes.
