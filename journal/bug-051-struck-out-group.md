# Bug 51: data of 0.1.0 was adopted with a group struck from cluster.toml

Found by the tester of suspected losses (a model).

## How it showed

13 of 20 rows read as absent, in a group that was called healthy.

## Cause

That release stored no number of groups, and the struck group's shards were taken for empty ones.

## Fix

Such an edit does harm only if it places a shard here that has no rows here. If there is one, the file must vouch for itself:
`init` puts the ports of links exactly as far from those of HTTP as there are replicas. If the ports differ, the node refuses
until an operator creates `data/adopt`. An edit that also moves the ports to match cannot be told from a true file.

## Test

`MixedFilesTest.theFirstReleasesDataIsRefusedWithAGroupStruckOutWhoseFolderLiesElsewhere`, seen to fail without the fix. It
then starts with the right file.

## Scripts

`struck-out-group-adopted` passes by the refusal, and with `CONTROL=1` has every row.

## Cost

A cluster of 0.1.0 with edited ports and an empty shard needs that one step at its upgrade.

## With the ports moved too

`struck-out-group-with-moved-ports` shows it: 13 of 20 rows read as absent. It is not fixed. That file is a true one of a cluster of one
group, and the data fits such a cluster whose second shard is empty. Refusing it would refuse every upgrade from 0.1.0 with an empty
shard. The struck group's folder is not touched.
