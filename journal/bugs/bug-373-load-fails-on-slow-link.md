# Bug 373: `load` never succeeded on a link under about 130 KB/s

Found by the tester of the clients (a model). The fix of bug 350 left it.

## How it showed

Over a link of 100 KB/s, both clients threw `deadline` at the first batch.

## Cause

Each call of a load had 10 s, of which no attempt gets over 4 s, and a batch has up to 512 KiB.

## Fix

A load's updates get 3 s more for each 8 KB. A batch's read still gets 10 s at first, so a cluster that refuses connections fails as soon as before. If it ends in
`deadline`, it is repeated with the longer time, and that batch goes to one shard at a time, since uploads that share a link are each slower than it.

## Test

`BulkLoadTest.aBatchWhoseReadCameTooLateIsReadAgainWithMoreTimeAndSentAShardAtATime`, `StillframeClientTest.aLoadsUpdateHasTimeForItsUpload`, and their likes in
TypeScript. All but the first, which needs the fix to compile, were seen to fail without it.

## Scripts

`load-fails-on-slow-link` passes, also with `CONTROL=1`.

## Cost

A load with full batches waits for a silent cluster, or a shard that is down, for up to 3.6 minutes, not 10 s. On a slow link each batch goes through the short
attempts again, so a load takes several times as long as its bytes need.
