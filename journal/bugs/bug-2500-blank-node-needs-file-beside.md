# 2500: A new node with no data did not start from its folder alone

Found on real processes, by giving each node a host folder of its own. No release had it.

## How it showed

`replicas 5` printed its new nodes, and their folders were copied to hosts that had no `cluster.toml`. Each exited at once, with "is not a
cluster's folder". The nodes of `replace`, `layout` and `reader add` begin with no data too.

## Cause

An empty disk waits for `stillframe upgrade` unless its cluster file is of this version, and lists its key. `Conversion` asked the file beside
the folder, and not the one that the node goes by. So beside a file from before the change, the node would wait for an upgrade. The only test
of a lone folder added a group, whose nodes begin with data.

## Fix

It reads `NodeFolder.clusterFile()`, as the rest of the node does.

## Test

`StoredMembershipTest.soDoesOneWithNoDataWhetherOrNotItsHostHasAnOlderFile`.
