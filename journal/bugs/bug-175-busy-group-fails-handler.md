# Bug 175: A passing load made an accepted message fail for good

Found by the tester of the fixes to updates (a model). The fix of bug 89 caused it.

## How it showed

A handler with 400 calls in a row ran in 3 s on an idle cluster. Beside heavy writes in its group it failed as `over_budget`.

## Cause

The verdict was by time: three timeouts, with no round over 500 ms. A group that was five times slower passed for idle.

## Fix

The verdict is by count alone. Each round of calls takes a block, so one try with more rounds than `max_deadline_ms` has block
intervals (1,000) could not fit on any cluster, and fails. No timeout fails a message. A handler that ran out of time after a
quarter of those rounds gets twice the time, so that it can finish or reach the count.

## Test

`LongHandlersTest.oneThatFitsOnAnIdleClusterRunsThoughEveryBlockIsALittleSlow`, seen to get `over_budget` without the fix.

## Scripts

`busy-group-fails-handler` and bug 89's `handler-never-ends` pass, and so do their controls.

## Cost

A handler with too many calls holds its queue until its group is quiet enough to make 1,000 rounds within the 10 s of a frame.
If `max_deadline_ms` is raised to `snapshot_window_ms` or beyond, no try can reach the count, and the queue waits for `skip`.
