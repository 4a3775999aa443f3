# Bug 22: a backup from an old cluster.toml left groups out

Found by the tester of the operator's tools (a model).

## How it showed

With a file from before `group add`, `backup` reported success, and 7 of 20 rows restored as a healthy cluster.

## Cause

Commands took their groups from the file, and did not compare it with the cluster. The manifest was written before the check.

## Fix

`backup` refuses if its source knows a group that the file lacks, or if a state is of a later cluster version than the file.
`backup.toml` is written only after the check. That check, which `restore` also makes, refuses states that place a shard in a
group newer than all of the backup's. `messages`, `timers`, `bootstrap` and `replace` refuse a file whose epoch is behind
(`AdminClient.requireCurrent`).

## Test

`OtherCopiesTest.noCommandLeavesOutAGroupThatItsFileLacks`, seen to fail without the check of the epoch, and without the
check of the homes. `BackupTest.noneIsTakenByAClusterFileThatLacksAGroup` covers `backup`'s own refusal, which is older.

## Scripts

`backup-old-file` passes by the refusal, and with `CONTROL=1` restores all 20 rows.

## Cost

An incomplete backup that 0.2.0 made is refused. Those four commands need the newest file after any change of nodes.
