# 3406: `torn` forgot its rows when the other nodes restarted

A part of [bug 890](bug-890-torn-rows.md), which a reviewer of the known failures (a model) pointed out. It had no script.

## How it showed

After a forced election and a restart of the other groups, `torn` said only that they had forgotten that time. A loss of power that takes disks with it is just such a restart.

## Cause

The rows that had crossed between groups were kept only in memory, and a start began that history anew at the oldest snapshot that its replay had left.

## Fix

`KeptLoans` saves the history, with the header of its last block, ahead of each checkpoint. So the log has every later block, and a start takes those once they are certified. Each must name the digest of the one before, or the history records a gap.

A block from the log comes with no state, and so with no row of a move. A shard that gets its first new home in such a block counts as having left this group, so `torn` may call its list incomplete without need.

## Test

`AtomicUpdateTest.theyStillDoAfterARestart`.

## Cost

From cluster version 7 on, a replica of an application with atomic updates writes the file `loan-history` at each checkpoint: at most about 4 MiB for each GiB of heap. It holds the keys of rows, and no values.
