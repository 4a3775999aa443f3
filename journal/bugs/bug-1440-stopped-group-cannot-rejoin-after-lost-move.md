# 1440: A group that lost a removed service's move could not rejoin a stopped cluster

Found by a tester of 0.4.0 (a model).

## How it showed

`status` asked for a version that has the service, and the other group, which had stopped for a final backup, refused it. No
backup could then be taken.

## Cause

Only the service's code told which of the tables that it had left belonged to the shard that had moved away.

## Fix

A table's prefix follows from its shard, its generation and its identity, and `PastTypes` has the identities. So the group needs
no code. It still asks for it if 0.2.0 or earlier removed the service, and left no such record.

## Test

`LostMajorityTest.aGroupThatKeepsPartOfARemovedServiceNeedsNoneOfItsCode` failed without the fix, and passes with it. The script
is `stopped-group-cannot-rejoin-after-lost-move`. The test replaces one that asserted the request for the code.

## Cost

None.
