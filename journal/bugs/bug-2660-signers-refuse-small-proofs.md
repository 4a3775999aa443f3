# Bug 2660: signers with idle workers refused small proofs as `overloaded`

Found by random seed 182 at `d5d34ea4`.

## Cause

`Notary` gave its worker one request at a time, and learnt of the end only in a later turn. With turns of 2.2 ms, a request of 0.25 ms took 4.5 ms.
A burst of 17 queued for over 40 ms, so those with a deadline of 100 ms were refused.

## Fix

The worker gets up to 32 narrow requests at once: as many as its last pace would do in 20 ms. It stops after 256 KiB of rows, and the rest wait again, or are refused if they are late.

| Other option | Why not |
|---|---|
| Serve the earliest deadline first | The signer would still make only 220 signatures a second |
| A batch of a fixed size | A slow worker would hold requests past their deadlines, which `WideProofsTest` showed |
| Queue several jobs at the worker | A narrow request can have 8 MiB of rows, and a queued job cannot be refused |

## Test

`LateProofTest.aBurstOfSmallProofsIsServedBySignersWhoseTurnsAreSlow`, with a planted bug. No tester has tried the fix.
