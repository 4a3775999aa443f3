# Bug 51: data of 0.1.0 was adopted with a group struck from cluster.toml

Found by the tester of suspected losses (a model).

## How it showed

13 of 20 rows read as absent, in a group that was called healthy.

## Cause

That release stored no number of groups, and the struck group's shards were taken for empty ones.

## Fix

Such an edit does harm only if it places a shard here that has no rows here. If there is one, the file must vouch for itself:
`init` puts the ports of links exactly as far from those of HTTP as there are replicas. If the ports differ, the node refuses
until an operator creates `data/adopt`.

## Test

`MixedFilesTest.theFirstReleasesDataIsRefusedWithAGroupStruckOutWhoseFolderLiesElsewhere`, seen to fail without the fix. It
then starts with the right file.

## Scripts

`struck-out-group-adopted` passes by the refusal, and with `CONTROL=1` has every row.

## Cost

A cluster of 0.1.0 with edited ports and an empty shard needs that one step at its upgrade.

## With the ports moved too

That file is a true one of a smaller cluster, and `struck-out-group-with-moved-ports` read 13 of 20 rows as absent. So the data is now searched
too (`Strays.signOfMoreGroups`), and each of these takes the operator's word:

- It has sent messages to a group that the file does not list.
- It has had messages from a shard that the file places here, and that has sent none from here.
- All of its rows fit some larger number of groups, and a service with a shard key has so many in the shards that would stay here, and none
  in the others, that hashing would do that less than once in a hundred times. With two shards that is seven keys.

`MixedFilesTest.soItIsWithThePortsMovedToMatchSinceItsMessagesNameThatGroup` was seen to fail before, and `StraysTest` has the third rule.
The script passes by the refusal, also with `CONTROL=1`. An honest upgrade needs the step if one key has many rows, and is nearly all of a group's data.

**What is left.** If the struck group exchanged no message with this one, and held unsharded services, or a part of only a few keys, the data
has no trace of it: 0.1.0 stores no other group's height, stamp or number. Its bytes are those of an honest cluster with an empty shard.
Asking for the word at every empty shard was tried on real processes, and refused the honest upgrade of `upgrade-old-verifier`. The struck group's folder is not touched.
`struck-out-group-leaves-no-trace` shows what is left, and is expected to fail.
