# 3502: A merge wrote the counts of all its channels in one block

Found by the fixer of bug 3501 (a model), by reading.

## How it showed

It was not seen on real processes. After messages among all of 1,000 shards, a merge would write over a million rows in one block, whatever the heap.

## Cause

The block that decides a merge hands the counts of messages of each shard that it ends to its heir.

## Fix

Before it copies anything, each group adds those up on a worker. It refuses the merge if they take over a sixteenth of its heap, or 96 MiB.

## Test

`ManyChannelsTest.aMergeWhoseCountsNoBlockCouldHoldIsRefused` failed without the fix, and passes with it.

## Cost

Such a service keeps its shards until it has more groups or more heap. Handing the rows on in many blocks would need a new format.
