# Bug 47: a node that started took its file's epoch without asking

Found by the tester of suspected losses (a model).

## How it showed

A restart during `group add` admitted a group that had never run. A file whose change was given up took a node out of its
cluster.

## Cause

`RosterFile.load` used any later epoch in the file, though the file called it unfinished.

## Fix

Beside an unfinished file a node keeps to its stored roster, and hears of the change from the command or a peer. `replace`,
which also announces the file's epoch, refuses while `group add` waits for its nodes. A contradiction now names
`roster.toml`.

That left out a node whose disk is empty ([bug 187](bug-187-empty-disk-admits-unstarted-group.md)), and caused
[bug 185](bug-185-old-disk-unfinished-file.md).

## Test

`OtherCopiesTest.neitherARestartNorAReplacementAdmitsAGroupThatHasNotStarted`, seen to fail without either part.

## Scripts

`restart-admits-unstarted-group` passes, also with `CONTROL=1`. The original `unaccepted-file-splits-cluster` stops in its
set-up, since the cluster has now agreed on the first change and refuses the second. The one in
`system-tests/src/test/scripts` undoes the first as that refusal says, and passes, also with `CONTROL=1`.

## Cost

None.

## A file that 0.2.0 left unfinished

`old-unfinished-file-admits-group` upgraded the nodes while 0.2.0's `group add` waited, and they admitted the group that had never run. Such
a file names no earlier epoch, so a node now takes it to be the file's without the new groups (`Changes.begunFrom`).
`HeldBackEpochTest.norDoesAStartBesideTheFileOfTheLastReleaseWhichNamesNoEarlierEpoch` was seen to fail before. The script passes, also with
`CONTROL=1`.

An empty disk still takes the epoch of 0.2.0's other unfinished commands. Each checks its conditions before
it writes the file, and then announces at once, so such a start only does what the command does. `empty-disk-takes-unfinished-epoch` tries it with
0.2.0's `replicas 2` and with `upgrade`: every update was kept, the group went on, and both commands could be finished. But a resumed `upgrade` checks its conditions again, so a start no longer takes its epoch ([bug 347](bug-347-restart-finishes-abandoned-upgrade.md)).
