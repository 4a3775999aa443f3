# Bug 522: a saved proof failed because nodes now refuse its read

Known to the authors of both refusals, and shown by a tester (a model).

## How it showed

0.3.0 proved reads that looked in the wrong shard, and reads that passed a new field to a group on the older jar. `verify` rejected those proofs.

## Cause

The verifier runs a read with a node's code, and so with its new refusals.

## Fix

For a proof of format 1 or 2 it leaves those two refusals out (`Source.isStrict`). Leaving them out for every proof would be simpler, but a lying node could then prove
that another shard's row does not exist. It cannot choose an older format for that, since those count only for frames before the upgrade.

## Tests

`RefusedReadsTest` forges each read in both formats. `old-proof-of-refused-read` has 0.3.0 make the proofs, also with null shard keys and in a half-finished deployment.
