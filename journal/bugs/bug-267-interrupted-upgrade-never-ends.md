# Bug 267: an interrupted `upgrade` could never be finished

Found by the tester of the operator's tools (a model).

## How it showed

`upgrade` was killed after it had written `cluster.toml`, and before it had told a node. Run again, it waited for ever, and so did every
other change of nodes.

## Cause

The command went by the file's version, and asked the nodes for the change that they had last agreed on. Under version 2 they cannot say.

## Fix

While `upgrade` is unfinished nobody asks that. Until a node has taken the new version, the command also checks again that every node runs the new release.

## Test

`InterruptedUpgradeTest`, seen to fail without the fix.

## Scripts

`interrupted-upgrade-never-ends` passes, also with `CONTROL=1`.

## Cost

None.
