# Bug 392: scans of many small rows ended the replicas of a full group

Found by the tester of the fixes to scans (a model). It is a fifth holder of bug 275.

## How it showed

On heaps of 256 MiB, 150 reads a second each scanned 100,000 rows of two integers. A replica ran out of memory in 3 runs of 5.

## Cause

Rows that wait for a read's next pass counted only by their bytes, and their objects take six times as much.

## Fix

Each counts 64 bytes more.

## Test

`LentRowsTest.smallRowsThatAReadHoldsCountWithTheirObjects`, seen to fail without the fix.

## Scripts

`scans-of-small-rows-end-replicas`.

## Cost

Fewer such scans fit at once. On a simulated heap of 80 MiB, one of 100,000 rows from another group is now `over_budget`, and one of 95,000 is not.
