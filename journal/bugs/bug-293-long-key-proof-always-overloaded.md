# Bug 293: a proof of megabytes of keys was `overloaded` for ever on an idle cluster

Found by the tester of the fixes to proofs (a model). The fix of bug 135 caused it.

## How it showed

In a full group with heaps of 256 MiB, every try at a proof of 4,000 keys of 900 bytes was refused.

## Cause

The answering node reserved both ends of each range for each signer, though a key is sent once. What could never fit was still called `overloaded`.

## Fix

It reserves what it sends. What cannot fit on an idle node is `over_budget`.

## Test

`AttestTest`, seen to fail without the fix. The change of code has no test.

## Scripts

`long-key-proof-always-overloaded` passes, also with `CONTROL=1`.

## Cost

The keys of a proof, times the replicas, must fit in the memory for large calls, which is 16 MiB at least. 0.2.0 had no such limit.

## What remains

The tester of the clients (a model) showed that cost: a full group of three with heaps of 256 MiB proves 6,000 keys of 900 bytes, and calls 7,000 `over_budget`.
`proof-keys-outgrow-heap` is an expected failure, and passes with `CONTROL=1`. Three fixes were weighed by reading the code, and none was built:

- To count the request once would be wrong, since `Outbox` copies it into each peer's batch.
- To share one encoding needs batches that refer to shared buffers, which changes every link.
- To compress each key against the last changes `Attest`, and only moves the limit. A proof may hold 8 MiB of keys that share nothing, and three copies of those do not fit.
