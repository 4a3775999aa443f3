# 3931: A paused archive told no node

Found by a tester of the fix of [bug 3872](bug-3872-archive-knew-better.md) (a model). `paused-archive-tells-no-node` shows it.

## How it showed

The archive was frozen between two tries, while all nodes restarted on old copies. It woke, logged that g0 "may have lost updates", and began a new series. The nodes served on, without 12 of 12 acknowledged updates.

## Cause

The archive told its stamps only after a failed try, on the assumption that no majority can restart without failing one. A try that ended the series did not count as failed, and the new series replaced the stamps.

## Fix

Every try that saves nothing now ends in `Archiver.tryAgain`, after which the archive tells its stamps until its next moment.

## Test

`OldVolumesTest.anArchiveThatWasPausedBetweenTwoTriesStopsThemToo`.
