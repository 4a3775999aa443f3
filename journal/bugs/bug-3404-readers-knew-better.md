# 3404: A reader that knew of lost updates said nothing

A part of [bug 24](../no-fix.md#24-disks-that-go-back-with-no-witness), which a reviewer of the known failures (a model) pointed out. It had no script.

## How it showed

All voters of a cluster started on old copies, and served. A reader's files went on beyond their logs, and it dropped those as being of another history.

## Cause

Only groups were asked, and on one set of shared nodes they all go back together.

## Fix

From cluster version 7 on, a restarted group also asks up to three readers that have no vote. Each answers with what it has heard, and with the last stamp in the file that it found at its start.
A reader holds only certified blocks, so it is never ahead of sound disks. Each new leader asks again until they have answered, so a reader that starts late stops the group then.

Readers may be lost at any time, and replaying their files can take minutes, so a group waits only 2 s for them.

## Test

`OldVolumesTest.aReadersFilesShowThatAllGroupsHaveGoneBack` and `soItDoesIfOnlyAReaderKnowsBetter`.

## Cost

A group whose majority has restarted elects up to 2 s later if one of those readers is down, or still replaying.
