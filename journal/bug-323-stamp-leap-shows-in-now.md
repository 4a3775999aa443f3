# Bug 323: a leap of the stamps put `cx.now()` up to 1 s ahead, or turned it back

Found by the second checker of the promises (a model).

## How it showed

A follower's monotonic clock gained while its group was cut off. When it returned, another group's updates saw a time 611 ms ahead of every wall clock. A leap of over 1 s turned the time back by 90 to 230 ms.

## Cause

The time stood still at what the leapt stamp would have told. Where that was too far ahead, it forgot what the last block had told.

## Fix

It stands still at 250 ms past the last block's time or the right one, at most. A read at a frame between the two blocks may still see the leap.

## Test

`WallClockTest.aFollowersLeapOfUnderASecondShowsInNoUpdate`, seen to fail without the fix.

## Scripts

`stamp-leap-shows-in-now` now finds updates right, but a read was 353 and 529 ms ahead in two runs. So it stays an expected failure, and the bug stays open for reads. Its control passes.

## Cost

None.
