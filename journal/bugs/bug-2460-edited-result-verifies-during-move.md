# 2460: An edited result could verify if its read ran during a move

Suspected by the fixer of bug 2171 (a model), and shown by its tester (a model).

## How it showed

A read with a null shard key returned its shard's number, while a shard moved into the answering node's group. With a third group 60 ms
away, the proofs of two to four frames also verified with the other shard's number.

## Cause

A node picks the nearest shard by its catalog. The verifier tried the catalog of each group in the proof, and those differ until all have heard of the move.

## Fix

The proof names the shard that was picked, under the node's signature. It counts only for a null key. A proof of 0.5.0 names none, so it is
refused if two shards give different answers. Doing that to new proofs too would have needed no field, but would have refused true ones.

## Test

`MovingShardTest` failed without the fix.
