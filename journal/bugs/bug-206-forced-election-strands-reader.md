# Bug 206: after a forced election, readers stayed unready

Found by the tester of forced elections (a model).

## How it showed

g0 lost 1,000 blocks with its majority. 30 s after it served again, another group's reader still gave 503 on `/v1/ready`. Its answers
were right.

## Cause

The reader asked for the blocks after the lost height. Replicas were silent until they had such a block.

## Fix

In a group whose terms have leapt, a replica shows its newest header to a subscriber that is ahead of it. Stamps rise with height, so
a later stamp at a height that is no higher proves that the subscriber's history is lost. It starts again there.

## Test

`ForcedElectionReadersTest`, with one reader and with a relay, seen to fail before the fix.

## Scripts

`forced-election-strands-reader` passes, also with `CONTROL=1`. `forced-election-follower` still passes.

## Cost

After such an election, one small message for each subscription to a replica that trails. No format changes.
