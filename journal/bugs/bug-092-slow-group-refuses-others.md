# Bug 92: one group's outage or slow disks made a healthy group refuse calls that stay inside it

Found by the tester of the clients' record under faults (a model).

## How it showed

g0 got 2,000 updates a second that read g1, whose disks took 800 ms to sync. It refused a fifth of its other updates, which read
nothing.

## Cause

Updates that read g1 waited for their whole deadline, so 8,000 piled up. They held every place at the nodes that had taken them,
were run again in each cut while they waited for order, and counted as the leader's backlog.

## Fix

| What | Now |
|---|---|
| Updates that have waited for `hold_ms` since their first run | A leader keeps 512, and refuses the others as `overloaded` |
| The same, unless they claim a hot row | They are no backlog, and [give way](bug-131-stalled-work-crowds-out.md) to jobs that can run |
| A try that waits for order | It is not run again until there is a verdict |
| Updates for a group that does not reply | Each node keeps only that group's share, as it has since an earlier fix |

## Test

`AdmissionTest.updatesThatWaitForASlowGroupKeepOutNoOthers`, with cheap and with costly updates. Both were seen to fail without
the fix. `WaitingUpdatesTest` has the group that is down.

## Scripts

`slow-group-refuses-others-updates` passes, with none of 300 refused, and also with `CONTROL=1`. `dead-group-shuts-out-calls`
passes.

## Cost

While another group is slow, most of a heavy load that reads it is refused after 500 ms, where it used to wait for up to 5 s.
