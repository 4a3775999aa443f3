# Bug 350: a request that took over 5 s to upload never succeeded through a client

It was on the list of what is suspected, and the fixer of overload (a model) showed it.

## How it showed

Both clients sent an update of 1 MB over a link that needed 7 s for it. With a deadline of 40 s, each ended in `outcome_unknown`.

## Cause

No attempt got over 5 s, the most that a node works on a call. But a node's time begins only once the body has arrived.

## Fix

The time for an attempt goes on doubling, up to 5 s and 1 s more for each 8 KB of the request. A client cannot watch an upload's progress, since the
kernel takes megabytes at once.

## Test

`StillframeClientTest.onlyALargeRequestGetsOverFiveSeconds` and its like in TypeScript, both seen to fail without the fix.

## Scripts

`slow-upload-never-ends` failed, and passes, also with `CONTROL=1`.

## Cost

From its fourth attempt on, a large request leaves a silent node later. The shorter attempts still come first, so an upload needs a deadline of up to
three times its duration.
