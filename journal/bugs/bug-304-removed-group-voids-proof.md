# Bug 304: removing the first group voided some of the readers' proofs

Found by the tester of the clients (a model).

## How it showed

A reader with no vote proved a read whose shard key was null. After `group remove g0`, `verify` called that proof invalid.

## Cause

Such a reader picks the shard by the cluster's first group. The verifier used today's first group.

## Fix

It tries each group that may once have been the first. Any shard is right for such a read.

## Test

`RemovedGroupTest`, seen to fail without the fix.

## Scripts

`removed-group-voids-proof` passes, and with `CONTROL=1`.

## Cost

A reader's invalid proof is run once more for each group below the first.
