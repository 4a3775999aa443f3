# Bug 701: a burst of long replies passed the room for kept replies

Found by bringing back a test that was deleted when room came to be counted on disk. No release had it.

## How it showed

Two hundred updates at once, each with a reply of 40 KB, left 6.4 MB in a room of 2 MiB.

## Cause

The size of a range of keys gave each row of a leaf an even share of that leaf. A block's replies are one row of up to about 1 MiB, and
share their leaf with the small rows of other spaces. So most of their bytes counted as the group's data.

## Fix

`RowEstimate` counts each large value for its own row. A leaf knows those lengths, so no value is read.

## Test

`DiskRoomTest.aBurstOfLongRepliesStopsAtTheRoomAndGivesItBack`, seen to fail without the fix.
