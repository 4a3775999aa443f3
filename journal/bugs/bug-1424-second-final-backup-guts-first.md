# 1424: A slower final backup deleted a finished one

Found by the tester of the operator's tools (a model).

## How it showed

One `backup --final` was paused, and a second finished in the same folder. The first woke, deleted the copies and was killed, so
`restore` failed.

## Cause

Nothing locked the folder, and each try begins by deleting the copies of the last.

## Fix

Every `backup` locks its folder until it has written the manifest. A second command is refused.

## Test

`RivalBackupsTest` failed without the fix, and passes with it. The script is `second-final-backup-guts-first`.

## Cost

A backup's file system must be able to lock a folder.
