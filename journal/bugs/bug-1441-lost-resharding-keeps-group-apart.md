# 1441: One row kept a group from repeating a lost resharding

Found by a tester of 0.4.0 (a model).

## How it showed

A `perShard()` table was emptied, the service was split, and a group lost both steps. It stayed apart for good.

## Cause

The resharding was repeated under the rules of a first one, which refuse such a row. A group that is apart takes no update that
could delete it.

## Fix

In a repeated resharding, a row that no new shard owns stays with its shard's number. It is not deleted again, since the lost
update may have copied it to another table, and that copy is lost. In a merge it gives way to any other row with its key.

## Test

`LostMajorityTest.soIsOneThatALostDeleteHadMadeWayFor` failed without the fix, and passes with it. The script is
`lost-resharding-keeps-group-apart`.

## Cost

The operator must empty the table again, and only the manual says so. Rows are sorted by the running version's declarations. If
the table was sharded by key at the resharding and has since been declared `perShard()`, its rows stay with their number too.
