# 2200: A majority of empty disks elected a leader with no consent

Found by a reviewer of the promises (a model).

## How it showed

Two hosts of three restarted before their volumes were mounted, while the third lagged. Acknowledged updates vanished, `status` said
healthy, and putting the volumes back restored nothing.

## Cause

Every replica made a quorum, if any one disk was undamaged. A leader that had been paused committed with such a quorum too.

## Fix

Most disks must be undamaged, for elections and for commits. See [the rule](../witnesses.md).

## Test

`ReturningReplicaTest.aMajorityOfEmptyDisks…`, `aLeaderThatWakes…` and `WaitingGroupTest`. Random runs now take most of a group's disks away for a while.

## Cost

Such a group serves nothing until its disks return, or an operator consents.
