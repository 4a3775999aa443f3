# Bug 901: a reader with a slow link kept a voter's proven read until its deadline

Found by the simulator, in `Run.changingEras(2063)`.

## How it showed

One reader's link to one group took 396 ms. Proven reads at a voter, whose own links were all well, failed with "missed its deadline, waiting for reader-1".

## Cause

A reader gives a relayed read back once it has waited for a quarter of its time. That covered waits for frames and rows, but not for signatures.
The reader kept saying that it was still at work, so the voter kept waiting.

## Fix

The same rule now holds while a small proof is being made. A large proof stays where it is, since it would be as slow on the next node.

## Test

`FaultyReaderTest.oneWhoseLinkToTheSignersIsSlowGivesARelayedProofBack`, which fails without the fix.
