# Bug 34: a nearly full replica ran out of memory in its replay

Found by the testers of consensus and disks, and of suspected losses on disks (a model).

## How it showed

With 737 MiB of data on a heap of 1,536, and a log of small writes to most leaves, a replica died at every start. After a
power cut the whole group did.

## Cause

No height is certified until a replay ends, so `Ledger.certified` kept the checkpoint's whole state beside the one that the
log had rewritten. The history for `stillframe log` also kept every block of the replay.

## Fix

Once the window has passed the certified height, the ledger keeps only its header, and the replica serves, offers and saves
nothing until a later one is certified. If a new leader then cuts the log back below the window, the replica reads its
checkpoint again, or fetches a peer's if that is damaged. A leader that has begun to propose keeps the state, and cuts no
block until certificates have caught up. A replica without its certified state refuses to found or equip a new group.

The first version also trimmed the window early on replicas that had caught up, which cost a table's follower its place.
`FollowedPastTest` caught that.

## Test

`ReplayMemoryTest` weighs all that a replica can reach after a replay, and takes one replay back. Both tests were seen to
fail without the fix.

## Scripts

`restart-runs-out-of-memory` and `power-cut-ends-majority` failed before the fix. After it both pass, also with `CONTROL=1`.

## Cost

A replica whose uncommitted entries outgrew its window loads its checkpoint a second time, if they are replaced.
