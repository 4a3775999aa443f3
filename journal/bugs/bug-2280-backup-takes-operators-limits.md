# Bug 2280: a backup took its limits from the operator's file

## Cause

`backup` wrote the limits and the number of replicas of the `cluster.toml` that the command had read. Nodes run under their own copies. After `value_bytes` was raised on the hosts alone,
the restored cluster could not serve its own rows. A final backup likewise knew only the ports that its copy listed.

## Fix

Each node's status has its limits, and the backup takes them from there. The replicas and the ports come from the newest roster that a node has. `status` names every limit in which a node differs from the operator's copy.

To refuse a copy that differs would have stopped scheduled backups after each change, which is when they are needed most.

## Test

`BackupTest.theLimitsAndReplicasAreTheNodesAndNotThoseOfTheOperatorsFile`.
