# 2151: A replica with less than the least heap started, and ran out later

Found by a tester (a model), with `SMALL=96m fill-ends-smaller-replica`.

## How it showed

A replica with 96 MiB ran out of heap beside larger peers, while an index filled.

## Cause

The manual names 128 MiB as the least heap, and nothing checked it.

## Fix

A node that holds a replica refuses to start with a smaller `-Xmx`, before it converts an older release's data. A reader with no vote
is exempt, since its default is 102 MiB on the least machine.

## Test

`NodeLifeTest.aReplicaWithLessThanTheLeastHeapIsRefused` failed without the fix, and passes with it.

## Cost

A replica that ran with less, against the manual, needs a larger heap before it starts again.

## Why 96 MiB was too little

That fix only refused. A dump of the heap that ran out had 52 MiB of objects, among them about 25 log entries of 256 to 512 KiB. On a heap
under 128 MiB, ZGC has no medium pages, so it gives each such array 2 MiB. `HeapBytes` counts them at their length.

| Option | Why, or why not |
|---|---|
| Count such arrays as 2 MiB everywhere | It would change the size of stored states, and make large heaps refuse calls that fit |
| Count them so only in a small heap's log | About 60 other places use the same count |
| **Run such heaps on G1** | Its regions are 1 MiB there, and it gives whole ones only from 512 KiB. So every count holds |

The launcher now chooses G1 for an `-Xmx` of under 128 MiB. The least heap is 96 MiB, and still 128 MiB on ZGC.
`fill-ends-smaller-replica` is back at 96 MiB. It failed on ZGC, and passes.
