# 2340: A lender's fence held up updates that it did not concern, and then the deployment's repeat

Found by market seed 30292 at `5f48fcbd`. It was not shown on real processes.

## How it showed

A backup caught a deployment whose fence only g1 had raised, and a move. In the restored cluster, no atomic update ran and no message
queue moved. The move waited for loans, and `deploy` and `drop` waited for the move. A deployer's death can leave the same state.

## Cause

A borrower gives back at once a loan that was granted behind a fence which it lacks, and asks again. Its update kept its place in
every line meanwhile. So younger updates waited for it with the rows that they had borrowed, for the fence's 65 s.

## Fix

Such an update counts as stuck, like one that waits for a silent group. It holds no other row, and claims none.

## Test

`AtomicFenceTest.anUpdateThatWaitsForALendersFenceHoldsUpNoOther` failed without the fix, and passes with it.

## Cost

While groups raise their fences, an update that meets the difference loses its other rows, and borrows them again. It still waits
for up to 65 s after a deployer's death, unless `deploy` is run again.
