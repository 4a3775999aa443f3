# Bug 353: long reads held up every proof of over 256 KiB of rows

Found by the tester of the fixes to load (a model). The fix of [bug 281](bug-281-heavy-proof-flood.md) caused it.

## How it showed

Beside six callers of a long read, a proof of 300 KB took 723 to 898 ms, where it took 20 ms alone.

## Cause

Every proving read of over 256 KiB went to the slow lane, even with no other proof under way.

## Fix

On a fast lane it may see half of what the large proofs under way leave of 8 MiB. With none, that is about what a short read may see anyway.

## Test

`WideProofsTest.oneOfAMegabyteDoesNotWaitForALongRead`, seen to fail without the fix.

## Scripts

`long-reads-starve-modest-proof` passes, also with `CONTROL=1`. So do `heavy-proof-flood` and `large-proof-flood`.

## Cost

In a flood of large proofs, a read does more work before it is refused. `heavy-proof-flood` served 4.8 proofs a second with 7% of its calls ending in
`deadline`, and 2.8 with 12% on shared cores. It had been 3.4 with 2%.
A row that is read many times still counts each time, so such a read can be
`overloaded` beside other large proofs.
