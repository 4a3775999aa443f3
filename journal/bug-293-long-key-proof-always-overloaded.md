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
