# Bug 73: under steady writes, a replica that needed a copy of the state never rejoined

Found by the testers of consensus and disks, and of public reports (a model).

## How it showed

A replica with an empty disk downloaded 188 MiB of state eleven times in 80 s, and was never ready.

## Cause

The leader kept only 8 MiB of log behind its newest checkpoint, so it had moved past each copy by the time that had arrived.

## Fix

Once a follower has said that it is behind the log, the leader keeps all that it will need, until it has caught up or been
silent for 2 s. That may take 15% of the heap. `RepairPace` lets updates use a third of that freely and a second third ever
more slowly, and refuses the rest as `overloaded`, with a warning in `status`. While the follower works off the log, updates
get back half of what it takes, so it gains on them.

A first version waited for any follower that the log had left behind, also one that had just died. `LargeStateTransferTest`
caught that. Without the halving, the script still failed in one run of two.

## Test

`BusyRepairTest.itRejoinsWhileTheUpdatesGoOn` and `updatesAreHeldBackOnlyWhileItIsThere`. Both were seen to fail without the
fix.

## Scripts

`transfer-never-ends` and `replica-never-catches-up` pass, also with `CONTROL=1`. The replica was ready after 22 and 37 s.

## Cost

A group that writes more than 5% of its heap during a copy has most updates refused until the copy ends: 12 s in one run. An
operator can stop the replica to end that.

A new leader has kept no log for the copy, which may then begin again. A replica that rebuilds because its digest differed is
not behind the log, so no updates are held back for it, and under heavy writes its source may give up until they ease.
