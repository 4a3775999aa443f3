# Bug 268: a restored backup of 0.2.0 was spoilt by one start of 0.2.0

Found by the tester of the operator's tools (a model). The fix of bug 24 caused it.

## How it showed

This release restored a backup of 0.2.0, under cluster version 2. Nodes of 0.2.0 called those disks empty, and stayed without a leader.
So did this release's afterwards.

## Cause

`restore` wrote `first-vote` in place of `vote`. Release 0.2.0 does not know that name, and stored a vote that says blank.

## Fix

Under cluster version 2 it writes both. A folder counts as used only once its vote or its segments differ from the first ones, and a `deploy`
deletes both from an unused one.

## Test

`ReleasedFormatsTest.theBackupRestores`, seen to fail before the fix. `MixedFilesTest.soIsTheRestoreOfTheirBackup` checks that such a
folder is still refused when it is copied over old data.

## Scripts

`restored-old-backup-cannot-go-back` passes, also with `CONTROL=1`.

## Cost

A second copy of such a folder replaces a replica's vote, as under 0.2.0. A restarted replica is not trusted to have its latest one anyway.
