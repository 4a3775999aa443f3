# Bug 4: Across two reshardings, an update that was sent once ran twice, or was denied

Found by the testers of moves, resharding and growth, of the clients' record under faults, and of suspected losses (models).

## How it showed

During `reshard` from 2 shards to 3, with one slow link, about 40 of 2,700 updates without an idempotency key ran twice.
Others committed and were called `rejected`.

## Cause

An attempt's receipt lies under the shard that ran it. For the node's next copy, the leader looked under the shard that was
addressed and under today's, but not under that of the layout between.

## Fix

If an attempt may have run, `CallJob` looks under every shard that has attempts' receipts in the group, before it runs or
refuses it. Those receipts never leave their group.

## Test

`RetriesTest.anAttemptRunsOnceThoughItsShardComesAndGoes`. Without the fix one case was seen to run twice, and the other to
be denied.

## Scripts

The scripts passed `--key` to `reshard`, which is gone, so they stop in their set-up. Their copies in
`system-tests/src/test/scripts/` declare the table's shard key instead, and are otherwise the same. Those
`reshard-runs-update-twice`, `reshard-runs-deposit-twice` and `reshard-denies-commit` pass, and so do their controls.

## Cost

A lookup for each shard, once, for an update that is sent again after it may have run.
