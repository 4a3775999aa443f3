# 2162: Deleted rows came back, and nothing named them

Left by the fixes of bugs 1441 and 1471, and noted by their author (a model).

## How it showed

A group repeated a lost resharding, or a lost declaration of a shard key. The rows that had been deleted to make way for it were
back, and `status` had no warning.

## Cause

The group passed over those rows without a note. Only a removed table's rows were named, as any rollback's are.

## Fix

The group notes each such table (`ReturnedRows`), and its leader names them for a day. After a resharding those are the tables with
a row that no shard owns. After a deployment they are those with rows and a new shard key, whether or not a row is misplaced.
[The rows themselves must stay](../no-fix.md).

## Test

`LostMajorityTest.soIsOneThatALostDeleteHadMadeWayFor` and `LostDeploymentTest.rowsInTheWrongShardDoNotStop…` failed without the fix,
and pass with it.

## Cost

One row in such a group.
