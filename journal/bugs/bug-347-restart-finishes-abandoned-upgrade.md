# Bug 347: a restart finished an abandoned `upgrade`

Found by the tester of the fixes to forced elections (a model).

## How it showed

`upgrade` was killed once it had written `cluster.toml`, and two nodes went back to 0.2.0. The third restarted beside that file, recorded
version 3, and was shut out of its group.

## Cause

Beside an unfinished file a node keeps to its stored roster, or to the epoch that the file says the change began from. Under version 2 no
roster is stored at epoch 0, and `upgrade` notes no earlier epoch.

## Fix

`Changes.begunFrom` derives it: the same nodes, one epoch and one version earlier. If the upgrade has begun, the node's stored roster or
its peers say so.

## Test

`InterruptedUpgradeTest.aRestartDoesNotFinishIt`, seen to fail before.

## Scripts

`restart-finishes-abandoned-upgrade` passes, also with `EMPTY=1` and with `CONTROL=1`.

## Cost

None.
