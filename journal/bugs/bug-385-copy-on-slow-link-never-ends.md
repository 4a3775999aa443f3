# Bug 385: a replica behind a slow link never finished copying its group's state

Found by the tester of the unscripted remainders (a model).

## How it showed

A replica returned behind a link of 8 Mbit/s, and had 10 MB to copy. After 90 s the link had carried 85 MB, and the replica was not ready.

## Cause

`Fetcher` asked for all missing chunks again after 125 ms without a new one, while the first was still on the link. The copies counted as silence,
so it asked for more, and at last gave the source up and began anew. [Bug 311](bug-311-pages-swamp-slow-peer.md) was the same mistake.

## Fix

A second copy of a chunk is no silence, and neither is a batch that is still arriving from the source. Such bytes put off asking again for at
most 5 s, so a lost request is still repeated, and a source that sends no chunks is still given up.

## Test

`TransferTest.aNarrowLinkIsNotFilledWithCopies`, seen to fail without the fix. `aSourceThatSendsOnlyOtherBytesIsGivenUp` holds the other side.

## Scripts

`copy-on-slow-link-never-ends` failed two runs of three without the fix. With it, three of three passed, in 15 s and with 10 MB on the link.
It also passes with `CONTROL=1`. `slow-copy-stops-updates` passes.

## Cost

A copy now stays with a slow source, though another peer may have a faster link. Nothing that replicas exchange has changed.

A source keeps its state for 10 s after the last request. Under about 2 Mbit/s one round of repeated chunks takes longer, and the copy begins again.
In the unit test, at 1 Mbit/s with a round trip of 140 ms, it did not end.
