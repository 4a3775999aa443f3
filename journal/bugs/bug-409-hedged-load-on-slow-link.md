# Bug 409: with several nodes, `load` failed at 10 to 14 KB/s

Found by the tester of the fixes to clients (a model). The fix of bug 373 left it.

## How it showed

A load of 180 KB over a link of 10 KB/s failed when the client knew three nodes, and succeeded when it knew one.

## Cause

A batch goes first as a read. A read that is slow also goes to a second node, and the time of its own upload counted as slowness. The two uploads
then shared the link, and each fell under the 8 KB/s that clients and nodes allow for.

## Fix

Both clients wait at least as long as a read's upload takes at 8 KB/s before they ask a second node. That holds for every read.

## Test

`StillframeClientTest.aReadThatMayStillBeUploadingGoesToNoSecondNode`, its like in TypeScript, and the script `hedged-load-fails-on-slow-link`.

## Cost

A read with an argument of 8 KB or more waits its whole first attempt, 1 s, at a frozen node.
