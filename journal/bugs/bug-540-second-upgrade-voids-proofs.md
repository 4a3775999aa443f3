# Bug 540: an upgrade from a second folder voided old proofs

Found by a tester (a model), before the release.

## How it showed

Two `stillframe upgrade` commands ran at once, in two copies of the cluster's folder. Both succeeded, but one `cluster.toml` had no
`old_proofs_until`. Such a file refuses every proof of an earlier release as altered.

## Cause

The command took the end of old proofs from the clocks in the nodes' answers. A waiting node gives the end of its log. The second command
saw only nodes that had gone on and just restarted, and those did not know the time yet.

## Fix

Once any node has gone on, the command waits for the clock of one that is ready or leads, as the other commands that note a frame do.

## Tests

`LateUpgradeTest` has a node that first answers with no clock. It noted 0 before the fix.
