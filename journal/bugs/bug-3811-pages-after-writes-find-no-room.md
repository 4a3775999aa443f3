# 3811: Pages after a write found no room to wait

**Found by** a tester of speed (a model), with `writes.toml` and `read_after_write = 1`. Reads were refused as `waiting_calls`.

**Cause.** A node let 1,024 reads wait for a frame, whatever its size. That is 70 ms of a busy reader's pages with new tokens, so one slow block filled it. And those that waited were reviewed less often the more they were,
so a thousand waited up to 12 ms longer than their frame took.

**Fix.** The limit is 1,024 for each lane at work, up to four. A read is let go as soon as a new frame suits it.

**Tests.** `FallbackBudgetTest.aReaderWithMoreLanesAtWorkLetsMoreReadsWaitForAFrame` and `LateFeedTest.aCrowdThatWaitsForOneFrameGetsItWithNoWaitForAReview`.

**What is left.** The pages are answered, but [too many take over 30 ms](../surge.md#what-stands-in-the-way) for that file's rule.
