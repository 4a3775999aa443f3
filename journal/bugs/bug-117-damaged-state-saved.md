# Bug 117: a lone replica saved a damaged state over its last good checkpoint

Found by a reader of the code (a model).

## How it showed

It had not been seen. The test shows it: a flipped bit in memory went into the next checkpoint, which cannot be loaded.

## Cause

A replica with no peer ignored what its scrub found, and saving compared only the cached root hash.

## Fix

A group's only voter hashes each chunk again as it saves it. On damage, there or in the scrub, it stops before the old
checkpoint is replaced. A restart makes the state again from the disk.

## Test

`CheckpointsTest.aStateThatIsDamagedInMemoryDoesNotReplaceALoneReplicasCheckpoint`, seen to fail without the fix. The stop
after the periodic scrub has no test of its own.

## Scripts

It has none.

## Cost

A lone replica hashes its whole state for each checkpoint.
