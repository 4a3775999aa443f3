# Bug 275: scans beside overwrites ended the replicas of a full group

Found by the tester of recent fixes (a model).

## How it showed

A full group of three, with heaps of 256 MiB, took 100 updates and 10 scans of 12 MB a second. Within 45 s a replica ran out of memory.

## Cause

Heap dumps showed three holders that nothing counted.

- A scan was copied out of the store before it was paid for, and a read that was refused kept its copy until its next turn.
- A replica encoded a peer's long scan into a buffer that grew by doubling.
- A follower that fell behind let go of its state to make room for a peer's, but the blocks that it had just reproduced still held all of it.
  That takes no scan, only a large state and a lag.

## Fix

`CopiedRows` has each row counted before it is copied, and a refused read keeps none. `RowServer` reserves room for a long answer, writes it in one
step, and otherwise says that it is busy. A replica that is rebuilding drops what it has reproduced.

## Test

`LargeStateTransferTest.nothingElseKeepsItsOwnStateOnTheHeap` was seen to fail without the last part. The other two have new tests in
`ScannedRowsTest` and `AnsweringTest`, which cannot be run on the old code. Without either part the script still failed.

## Scripts

`scans-end-full-replicas` passed six runs of six, three at a time on eight cores, where it had failed three of three.

## Cost

A full group does not serve a peer a scan of over about 4 MiB, which only a replica that lacks the frame asks for.
