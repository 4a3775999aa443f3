# Bug 74: a slow copy of the state, or a slow backup, ended the replica that served it

Found by the testers of consensus and disks, and of the operator's tools (a model).

## How it showed

While updates overwrote the state, the follower that served a copy over a slow link ran out of memory. So did one that served
a slow backup.

## Cause

A transfer's pin had no bound. A backup's counted each block once, when it was certified, and a follower that applies blocks
late copies its leaves only afterwards. The count for a checkpoint had the same gap.

## Fix

`Ledger` counts what is overwritten as it is applied, and all three take a `PinnedState` from it. A transfer's pin takes from
the room for calls, and is given up at 15% of the heap. The leader [holds updates back](bug-073-copy-never-catches-up.md) so
that it seldom comes to that.

## Test

`BusyRepairTest.itsSourceKeepsLittleOfTheOldState`, and `LedgerTest.aPinPaysForWhatIsCopiedLongAfterItsBlockWasCertified`.
Both were seen to fail without the fix.

## Scripts

`transfer-ends-source` and `slow-backup-ends-replica` pass, also with `CONTROL=1`.

## Cost

A backup under heavy writes gives up sooner, at the bound that the manual always named. A periodic checkpoint is counted but
never given up, since the log would only grow.
