# Bug 2014: removing the first group voided a proof of a read on any shard

Found by a tester (a model). It is what the fix of bug 304 left.

## How it showed

A reader proved a read with a null shard key that returned `cx.shard()`. After `group remove g0`, `verify` said that the result is not what the code computes.

## Cause

The verifier tried each group that may have been the first, but stopped at the first run that ended, and compared only that one with the answer.

## Fix

It goes on until a run has the result and the number of sub-reads that the answer has.

## Test

`RemovedGroupTest.itAlsoHoldsIfTheProofCoversTheShardThatAReaderWouldNowChoose`, seen to fail without the fix, and the script `removed-group-voids-proof-of-one-shard`.

## Cost

A false answer is run again for each removed first group and each deployment in its proof before it is refused.
