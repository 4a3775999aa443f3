# 1414: An idle group left its timekeepers twice a second

Found by `BackupTest`, which failed now and then in CI. A developer (a model) then repeated it in the simulator.

## How it showed

After a partition had healed but for the link between two leaders, no backup could find a frame that was in order, for as long as
the groups stayed idle. It needs round trips of some tens of milliseconds, as on a busy machine. In the simulator, 38 of 300 seeds
refused the first backup, and 17 refused the one 14 s later too.

## Cause

An update's wait to start and its wait to be stored share one budget. `OrderGate` remembered the longest wait to start until the
next update came. So an idle group charged the 500 ms of an update from the partition to each of its later seals. Those are left
to the hub for 100 ms, which was more than the rest of the budget, so the group went on alone and entered again, over and over.

## Fix

A wait counts only against the seals that soon follow the start of some work. In the same 300 seeds, 8 refuse the first backup,
0.7 s after the links heal, and none refuses the second.

## Test

`ErasTest.anIdleGroupStaysInOrderThoughItsLastUpdateWaitedLong` failed for 4 of its 8 seeds without the fix, and passes with it.

## Cost

None.
