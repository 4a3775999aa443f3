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
