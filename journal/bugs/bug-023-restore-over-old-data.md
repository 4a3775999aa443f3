# Bug 23: a restore that was copied over old data served a mix of both

Found by the tester of the operator's tools (a model).

## How it showed

One group went on from the backup and another from the old cluster's checkpoint. New messages were thrown away as duplicates.

## Cause

Only `identity.toml` said whose data a folder held, and the copy replaced it.

## Fix

`init` and `restore` write `identity-CLUSTER-NODE.toml`, and only a node writes `identity.toml`. A start checks every such
file, so the old cluster's survives the copy and is refused. Used data without `identity.toml`, as of 0.1.0, is refused
beside a new mark too. The message says to move `data/` away and copy again.

A restored folder that had already run still replaced the only mark of 0.2.0's data, and `run-restore-over-old-data` then lost new
messages. So a node now marks an issued folder as used by `identity-CLUSTER-NODE-used.toml`, and not by `identity.toml`.
`MixedFilesTest.soIsOneThatHasAlreadyRun` was seen to fail before. The script passes by the refusal, and with
`CONTROL=1` goes on from the backup.

Data of 0.1.0 has no mark, so a folder that had run, copied over that, still passed. A node that `init` or `restore` made has never seen that
release's format, so it now refuses if its last segment or its last checkpoint has it. The same test's three cases of 0.1.0 were seen to fail before.

## Test

`MixedFilesTest.aRestoreThatIsCopiedOverOldDataIsRefusedUntilThatIsMovedAway`, which also follows the message back to
service, and `aNewClusterThatIsCopiedOverTheDataOfEitherReleaseIsRefused`. Both were seen to fail without the fix.

## Scripts

`restore-over-old-data` passes by the refusal, and with `CONTROL=1` goes on from the backup.

## Cost

One more small file in `data/`, which 0.2.0 ignores. A start reads its last segment twice.
