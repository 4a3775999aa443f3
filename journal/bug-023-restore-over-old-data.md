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

One mix still passes: a restored folder that has already run, copied over data that no node of this release has ever started
on.

## Test

`MixedFilesTest.aRestoreThatIsCopiedOverOldDataIsRefusedUntilThatIsMovedAway`, which also follows the message back to
service, and `aNewClusterThatIsCopiedOverTheDataOfEitherReleaseIsRefused`. Both were seen to fail without the fix.

## Scripts

`restore-over-old-data` passes by the refusal, and with `CONTROL=1` goes on from the backup.

## Cost

One more small file in `data/`, which 0.2.0 ignores.
