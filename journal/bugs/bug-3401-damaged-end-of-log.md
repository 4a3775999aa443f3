# 3401: A damaged `end-of-log` hid a lost tail

Found by a tester of lost machines and disks (a model), with `damaged-end-of-log-hides-lost-tail`.

## How it showed

A group of one lost the last writes of its log, and one byte of `end-of-log`. It served with 10 of 20 acknowledged updates, and logged nothing.

## Cause

A damaged or missing file counted as one that the log had reached, in a replica's log and in a shared node's journal. A start deleted the file and wrote it again with no sync,
so a missing one could not be told from a crash.

## Fix

A start replaces the file durably, and each new segment says in a spare field that the file exists. A damaged file, or a missing one beside such a segment, makes the log not whole.
So the replica is blank, or refuses to start if it is alone.

This fix first took a torn file for a damaged one. That was [bug 3870](bug-3870-torn-end-of-log.md).

## Test

`LogTest.soIsOneThatCannotTellWhereItsEndWas` and `JournalTest.soDoesOneWhoseJournalCannotTellWhereItsEndWas`.

## Cost

One more sync for each log at a start. A group of one refuses to start if only this file is damaged. Release 0.6.0 ignores the field, and the loss of the file goes unseen until the log has a segment of this release.
