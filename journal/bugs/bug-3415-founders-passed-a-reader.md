# 3415: First folders pass a reader that knew better

A tester of the fixes of old disks (a model) showed it with `first-folders-pass-a-reader`.

## How it showed

All voters started on their first folders, beside a reader that had every update. They founded their groups again, and the reader took that history. It then called the right disks old copies.

## Cause

A candidate with an empty log did not ask the readers.

## What was tried

This bug is open. Founders were made to ask the readers too, by deleting `raft.lastIndex() == 0` from `Vouching.silentReaders`. The script then passed.

That shifts the schedule of every simulated cluster with a reader, and `SharedNodesTest.shedLeadsStayAwayWhileOneNodeCouldNotDoTheWorkOfBoth` failed: a lead went back after 18 s of steady load.
By reading, `Certifier.wouldOverloadHeir` goes by the load of the moment, so one low estimate is enough. The fix was taken out, and is left to try once that judgement is steady.
