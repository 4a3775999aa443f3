# Bug 51: data of 0.1.0 was adopted with a group struck from cluster.toml

Found by the tester of suspected losses (a model).

## How it showed

13 of 20 rows read as absent, in a group that was called healthy.

## Cause

That release stored no number of groups, and the struck group's shards were taken for empty ones. If that group exchanged no message
with the others, their bytes are those of an honest cluster with an empty shard.

## What failed

0.3.0 guessed. It looked at the spacing of the ports, at the senders of messages, and at how evenly the keys had spread. Each guess
left a case, and `struck-out-group-leaves-no-trace` passed them all.

## Fix

The edit does harm only if it places a shard where it has no rows. Each replica reports those shards as it
[prepares](../one-restart.md), and `stillframe upgrade` goes on only when the operator names every shard of which no replica has a row. Until then nothing is
served, and no old file is changed. The guesses are gone. A node still refuses what contradicts the file outright: rows of another
group's shard, or the data of an unlisted replica beside its own.

## Tests

`struck-out-group-leaves-no-trace` was an expected failure. It now sees the refusal, puts the file back as that advises, confirms a
shard that is really empty, and reads the row. `MixedFilesTest.theFirstReleasesDataIsRefusedWithAGroupStruckOutWhoseFolderLiesElsewhere` does the like on the
recorded data, and `UpgradeTest` has a replica that is behind.

## Cost

A cluster of 0.1.0 with an empty shard needs `--empty` once. A wrong answer hides the struck group's rows, and does not touch its folder.
