# Bug 3700: a reader's long turn put the whole cluster's clock ahead

Found by the developer of large clusters (a model), in the run on 120 groups.

## How it showed

The cluster's stamps kept exact pace with the wall clocks while it was idle, and gained 1.8 s in three minutes of load. One step, 12 s after the strike, was over 100 ms. Every node took that for a suspension of its
machine, counted a `clock_jumps` and threw its anchors away, and 5% of the pages of that second failed. The steps also made the benchmark date some updates 0.3 s too late, and so understate their pages' staleness.
It has no script. It takes a reader that stalls for longer than an update takes, and the run had 44 readers on hosts that withheld cores.

## Cause

A node pulls its clock forward to any stamp that it hears. It measured the distance from the time at which its turn began. A reader's turn applies the feed first, and only then takes the reads that wait for a frame.
Their tokens may have been made since the turn began, and then seemed to come from a clock that is ahead by the length of the stall. Every other node followed, since the clock only moves forward.

## Fix

`ClusterClock.hear` reads the monotonic clock again before it believes that a reading is ahead.

## Test

`ClusterClockTest.aTokenThatWasMadeDuringALongTurnPutsNoClockAhead` failed before, with a clock 250 ms ahead. In a second run on 120 groups, the stamps kept pace, and no node counted a jump.

## Cost

None. The extra reading is taken only when a stamp seems to be ahead.
