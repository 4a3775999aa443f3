# Bug 322: callbacks that sent their results on ran five messages a second

Found by the second tester of the fixes to queues (a model). The fix of bug 300 caused it, and that of bug 317 missed it.

## How it showed

8,000 results were sent back to the service that had made them. None was filed in 50 s, where all had been in 13 s.

## Cause

Bounding the outcomes made a ring of full queues, which drains slowly.

## Fix

That bound is deleted. The reserves of bug 300 keep a group that outcomes have filled from standing still.

## Test

`UnhelpfulWaitTest.norDoThoseWhoseCallbacksSendOnBehindTheRequests`, seen to fail without the fix. The test of the bound went with it.

## Scripts

`forwarded-outcomes-crawl` passes, and with `CONTROL=1`. Those of bugs 300 and 317 still pass.

## Cost

As in 0.2.0, outcomes for slow callbacks can fill their group, which refuses new rows until they have run.
