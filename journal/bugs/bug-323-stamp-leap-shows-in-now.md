# Bug 323: a leap of the stamps put `cx.now()` ahead, or turned it back

Found by the second checker of the promises (a model).

## How it showed

A follower's monotonic clock gained while its group was cut off. When it returned, another group's updates saw a time 611 ms ahead of every wall clock. A leap of over 1 s turned the time back by 90 to 230 ms.
After a first fix, reads were still 353 and 529 ms ahead. In the simulator, a leap of 8 hours put a read 8 hours ahead.

## Cause

The time stood still at what the leapt stamp would have told. Where that was too far ahead, it forgot what the last block had told.

The new skew was written by the first block after the leap. Other groups' frames lie between that block and the one before, and a read at such a frame had the old skew.

## Fix

A correction is a block of its own, stamped a microsecond after the last. No frame after the last block has been read in that group, so all of them get the new skew.
Their time is no less than the last block's, nor than the right time when the correction was cut. So the 250 ms that [bug 327](bug-327-small-step-turns-time-back.md) added are deleted.

Only the leader changes. Replicas, readers and verifiers find the same row as before, and compute the same time from it. Under cluster version 2 there is no correction.
An update does not take the correction's stamp as the frame of its reads, since other groups may no longer serve it. That is a precaution, and no test fails without it.

A bound in the read itself was ruled out by argument. It needs the last block's stamp on every reader and in every proof.

## Test

`WallClockTest.aFollowersLeapOfUnderASecondShowsInNoUpdate` and both cases of `CorrectedTimeTest.aLeapOfTheStampsShowsInNoRead`, each seen to fail without its fix.

## Scripts

`stamp-leap-shows-in-now` passes, and with `CONTROL=1`.

## Cost

One more block for each correction.
