# 1423: `balance --empty` succeeded and moved nothing

Found by the tester of the record (a model).

## How it showed

A group's node was killed while the command measured the load. It exited with 0, and the group kept its shards.

## Cause

Leaders were required at the first look at the nodes, but the shards are listed from the second.

## Fix

A plan needs a leader of every group in the look that lists the shards.

## Test

`ShardLoadTest` failed without the fix, and passes with it. The script is `balance-leaves-shards-in-emptied-group`.

## Cost

None.
