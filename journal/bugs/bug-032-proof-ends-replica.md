# Bug 32: Reads with proofs raced with updates, and ended replicas

Found by an earlier tester (a model).

## How it showed

Under updates, reads with proofs now and then stopped a replica.

## Cause

`Notary` called `block.state()` on the proofs' worker. That can work out a state lazily, which only the replica's thread may
do.

## Fix

It takes the state first, and hands the worker that snapshot. `Owner` stops any node, real or simulated, whose worker
touches the replica's state, so the mistake is no longer a race.

## Test

Both cases of `LateProofTest` were seen to fail with the call put back on the worker. `PlantedBugsTest` keeps that edit.

## Scripts

`proof-ends-replica` passed in both of two runs. It is a race, and has no control.

## Cost

None.
