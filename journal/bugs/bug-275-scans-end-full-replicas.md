# Bug 275: scans beside overwrites ended the replicas of a full group

Found by the tester of recent fixes (a model). Its script failed once more after the first fix, and the fixer of load (a model) found the fourth holder.

## How it showed

A full group of three, with heaps of 256 MiB, took 100 updates and 10 scans of 12 MB a second. Within 45 s a replica ran out of memory.

## Cause

Heap dumps showed four holders that nothing counted.

- A scan was copied out of the store before it was paid for, and a read that was refused kept its copy until its next turn.
- A replica encoded a peer's long scan into a buffer that grew by doubling.
- A follower that fell behind let go of its state to make room for a peer's, but the blocks that it had just reproduced still held all of it.
  That takes no scan, only a large state and a lag.
- A scan that the store could not serve was copied whole from the group's own state before it was paid for. Each lane held one such copy, and a node with
  no reader beside it has a lane for nearly every core. With 16 lanes, two dumps had 70 and 94 MB of them.

With those mended, `scans-on-many-lanes-end-replicas` still ended a follower on four cores. Two dumps had 190 MB in use, of which the state was 104, and showed two more.

- **A follower reproduced blocks far ahead of its log.** A proposal is only the commands, so it arrives long before its block when the follower is short of CPU.
  Up to 32 results were kept, each with its state and a buffer of its changes, and none was counted. The dumps had 6 and 8 of them, at over 3 MB each.
- **The log was counted by its length.** A full block is a little over 1 MiB, and ZGC gives it a page of 2 MiB. Reads borrowed the difference as if it were free.

## Fix

`CopiedRows` has each row counted before it is copied, from the store or from the state, and a refused read keeps none. `RowServer` reserves room for a
long answer, writes it in one step, and otherwise says that it is busy. A replica that is rebuilding drops what it has reproduced.

`Reproducer` keeps only each result's state, counts it, and runs no further ahead once those hold a quarter of the snapshots' share of the heap. The block after the
log's last always runs, so a leader never waits for good. The log's entries count as the pages that they take.

## Test

`LargeStateTransferTest.nothingElseKeepsItsOwnStateOnTheHeap` was seen to fail without the last part. The other two have new tests in
`ScannedRowsTest` and `AnsweringTest`, which cannot be run on the old code. Without either part the script still failed.
`LentRowsTest.aScanThatFindsNoRoomIsRefusedBeforeItIsCopied` was seen to fail with the fourth holder.
`ReproducerMemoryTest` stalls a follower's disk. The follower's arrays grew by 13.8 MB before the fix, and by 6.0 MB with it. A planted bug removes the bound.

## Scripts

`scans-end-full-replicas` passed six runs of six, three at a time on eight cores, where it had failed three of three. Few cores mean few lanes,
so those runs missed the fourth holder. `scans-on-many-lanes-end-replicas` fails with it. On four cores, its load ended a replica of 0.3.0 in two runs of two,
and none in six runs with the last two holders mended. Those two were mended together, and not measured apart.

## Cost

A full group does not serve a peer a scan of over about 4 MiB, which only a replica that lacks the frame asks for.
