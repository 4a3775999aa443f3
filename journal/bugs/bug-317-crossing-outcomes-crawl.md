# Bug 317: two services that asked each other ran five messages a second

Found by the tester of the fixes to queues and clocks (a model). The fix of bug 300 caused it.

## How it showed

Each sent the other 4,000 messages with callbacks. No callback had run after 45 s, where all had in 13 s.

## Cause

A handler waited for the queue of its outcomes, in which those lay behind requests whose handler waited likewise.

## Fix

No handler waits for that queue any more. A narrower rule came first, and left [bug 322](bug-322-forwarded-outcomes-crawl.md).

## Test

`UnhelpfulWaitTest.outcomesThatLieBehindEachOthersRequestsDoNotHoldThemUp`, seen to fail without the fix.

## Scripts

`crossing-outcomes-crawl` passes, and with `CONTROL=1`.

## Cost

Such outcomes are bounded only by their group's memory: see open bug 320.
