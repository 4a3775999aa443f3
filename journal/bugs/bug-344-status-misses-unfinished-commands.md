# Bug 344: `status` named no unfinished `rotate` or `reshard`

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

After `rotate` was killed, the old keys stayed valid and `status` said nothing. Nor did it when `reshard` from 2 to 7 shards was killed at 14.

## Cause

`status` knew only of the commands that note themselves in `cluster.toml`.

## Fix

`UnfinishedRotations` reads how far a rotation has come from the folder's keys. No group knows that a merge is to follow a split, so `reshard`
notes it in the folder (`HalfReshardings`). A copy of the folder that lacks those files says nothing.

A resumed `rotate cluster-key` keeps the key that it had made. That stays: nodes may already use it, and a command that began anew each time
would never end where folders take longer to copy than it waits. The manual now says so.

## Test

`UnfinishedRotationsTest` and `HalfReshardingsTest` have the advice. Both scripts were seen to fail without it, and so were
`RotationTest.statusNamesARotationUntilItIsFinished` and `ReshardedServiceTest.statusNamesOneThatStoppedBetweenItsSplitAndItsMerge`.

## Scripts

`status-misses-rotation` and `status-misses-half-reshard` pass, also with `CONTROL=1`.

## Cost

A file `.reshard-SERVICE` in the cluster's folder, while such a resharding lasts.
