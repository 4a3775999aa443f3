# 3503: A burst of messages on cold channels nearly stopped

Found by a tester of the fix of bug 3501 (a model), which had made it.

## How it showed

With a cache of 256 KiB, 10,000 messages among 256 shards had not run after 60 s and over 200,000 loads, where 0.6.0 took 5 s. The script
is `burst-on-cold-channels`. With the default cache, 320,000 channels and a restart, 4,000 of 40,000 had run after 60 s.

## Cause

A leader loaded pages for two callers in a turn, and each turn walks every busy channel. Thousands of channels thus waited far longer than
the 200 ms after which a sender repeats. Every repeated batch that missed its `RECEIVED` row then queued one more load.

## Fix

Behind a queue of 16 or more, one job of `PageLoads` serves up to 256 callers in their order, until it has filled its part of the room for held pages.
`Mail` drops a batch that misses while one with the same first message waits for the disk. The two changes were measured only together.

Keeping the rows resident again would have brought back bug 3501.

## Test

`ManyChannelsTest` sends two bursts of 8,000 messages on a cache of 8 KiB, and allows three loads for each message. They take 10,178 and 7,498.
Without the fix, the first burst does not end. Each of the script's bursts now takes 1 to 2 s and 7,000 to 16,000 loads, or 3 to 4 s and
24,000 loads after a restart. The burst of 40,000 takes 8 s.

## Cost

A dropped batch may have been longer than the one that waits. The rest then comes with the sender's next repeat.
