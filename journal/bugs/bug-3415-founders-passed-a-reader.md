# 3415: First folders pass a reader that knew better

A tester of the fixes of old disks (a model) showed it with `first-folders-pass-a-reader`.

## How it showed

All voters started on their first folders, beside a reader that had every update. They founded their groups again, and the reader took that history. It then called the right disks old copies.

## Cause

A candidate with an empty log did not ask the readers.

## Fix

Founders ask the readers too.

That shifts the schedule of every simulated cluster with a reader, and had once been taken out because `SharedNodesTest.shedLeadsStayAwayWhileOneNodeCouldNotDoTheWorkOfBoth` then failed.
That test was wrong. It loaded both nodes with workers' jobs, which by design do not count toward what one node could not do, so it passed or failed by how long each node happened to sleep afterwards. In the failing schedule the two nodes'
turns came to 53 to 85% in all, and the lead rightly went back. It now adds work that counts.

## Test

`OldVolumesTest.firstFoldersFoundNothingBesideAReaderThatKnowsBetter`.

## Cost

A new cluster's first election comes up to 2 s later if a reader is not up.
