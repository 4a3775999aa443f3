# Bug 45: a lone replica's start destroyed sound files, or served a damaged disk as whole

Found by the tester of suspected losses on disks (a model), and the tester of the operator's tools (a model).

## How it showed

One bad bit in a checkpoint erased 5 MiB of sound log. A cut first checkpoint left an empty, healthy group. A cut log served
27 of 60 updates.

## Cause

Recovery assumed a peer to copy from, and deleted what it could not use. A restored log began at height 0, and nothing said
where a log ended.

## Fix

- A group's only voter refuses to start on a log that is not whole, and names the ways back.
- Any other replica sets its old segments aside, and a damaged checkpoint stays, until the next checkpoint.
- A first log begins at its checkpoint's height, so the loss of that file is a gap.
- `end-of-log` is overwritten after each sync. Only a sole voter syncs it, so elsewhere after a loss of power it may say too little.

## Test

Five tests in `LogTest`, from `aLogThatHasLostItsEndIsDamaged` on, and
`CheckpointsTest.aDamagedCheckpointIsKeptUntilTheNextAndAnOlderOneUsed`. All were seen to fail without the fix. The test of a
torn last batch now leaves the mark from before that batch, as a real torn write does: a bad batch that is known to have been
synced is damage.

## Scripts

`start-erases-sound-log` passes with 49 of 49 updates. `restore-cut-checkpoint` and `cut-log-passes-for-whole` pass by the
refusal. With `CONTROL=1` all three serve everything.

## Cost

One more write of 36 bytes for each sync, not measured. Damaged files take room until the next checkpoint.

## After a power cut

`lone-power-cut-hides-damage` put back a mark that the node had not synced, and damaged the last batch. The only replica served without
an acknowledged update. A replica that starts as its group's sole voter now syncs the mark before it acknowledges, which is a second
sync for each batch, not measured. `LogTest.aReplicaThatIsAloneKnowsItsLastBatchAfterAPowerCut` was seen to fail before, and the script
passes by the refusal. With peers, such damage is a minority's silent loss, which the group survives.
