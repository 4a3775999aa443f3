# 3400: Copies of the first folders outvoted acknowledged updates

Found by a tester of the voters' core (a model), with `first-folders-outvote-lost-updates`.

## How it showed

One of three nodes was down when the other two lost their disks. Those two were set up again from the cluster's folder, which still had `first-vote`, since the
application had been deployed from another folder, or the cluster had been restored. The groups elected with no command, and 20 of 20 acknowledged updates were gone.

## Cause

A founder's disk is not blank, so it counted as one that had merely restarted. Only `deploy` ended that, and only in its own folder.

## Fix

A group's first leader needs every vote. So a replica that has never voted becomes blank, on its disk, once it hears of a longer log, an append or a leader.
Until then it stores no later term from any other message, since its next start would no longer know that it had never voted.

Counting every replica whose term is behind as blank was the other way. It would stop a group with one lost disk and one replica that has only been away.

## Test

`ReturningReplicaTest.aMajorityOfFoldersFromBeforeTheFirstElectionElectsNobody`.

## Cost

None.
