# 3360: A late epoch shut out the only copy of acknowledged updates

- **How it showed.** A tester of self-repair (a model) stalled the controller as it stored a repair's epoch. The old node woke, and acknowledged 20 updates with one sibling, whose disk was then lost. All 20 were gone (`late-repair-evicts-only-copy`). `move-evicts-running-voter` did the same with `spread` and one cut link.
- **Cause.** A repair's fence lapsed after 5 s, but a stored epoch spreads however late. A move took the controller's own silence for a stop, and `replace` only told the siblings. The first two also counted a replica as a copy of blocks that its disk had not synced.
- **Fix.** Each group first certifies an `Eviction`, and its leaders then certify only what a majority has synced without that disk. See [the decision](../evictions.md). Before version 7, moves use the repair's fence, which now counts only what is synced. A move also waits until the siblings miss the old node.
- **Test.** `RepairTest.aNodeWhoseRepairIsStoredLate…`, `norDoesOneWhoseMoveIsStoredLate` and `aNodeThatNeverHearsTheOrderToStop…`, and `ReplaceTest.aDiskThatHasOneOfTwoCopies…`. The first two fail with the old fence planted, or with the record ignored.
- **Cost.** One row and one command, from version 7 on, and one look-up for each certified block. If a group of three loses another machine between the record and the epoch, it stops until that machine returns or is replaced, even if the old node is back. In a group with no leader, `replace` needs `--force` unless a majority of the others has every update.
- **A bug that the fix made.** A tester of it (a model) had `replace` refused for one group, after it had stored its record in another. That group then stopped with any other node (`refused-replace-evicts-for-good`). The command now looks at every group before it stores any record, and `OldDiskTest` failed without that. A command that is interrupted between its records and its claim still leaves them until the next epoch, and `status` says so.
