# Bug 147: A keyed update that named its shard lost its key in a merge, and could run twice

Found by the tester of the operator's tools (a model).

## How it showed

A batch went to `bank-3` under a key. After a merge its retry got `not_found`. After a move of `bank-1` and a split, the
retry ran a second time.

## Cause

The node refused the name before any leader had looked for a receipt. And the keys stayed under the name that was gone, in a
group that its heir then left, while the split brought the name back in the heir's group.

## Fix

A move takes along the keys of every name that the shard is heir to, and they keep their names. Before a keyed update is
refused for its name or its argument, `Recall` asks the groups for its receipt. Both begin at cluster version 3.

## Test

`RetriesTest.aKeyThatNamesItsShardFollowsTheHeirOfThatName`. It was seen to get `not_found` without either fix, and to run
twice with only the move's undone.

## Scripts

`retry-after-merge` passes, with the first reply both times, and so does its control.

## Cost

One new command between nodes. Such a refusal takes a block of each of the service's groups, or of every group if the name
is unknown, and is `unavailable` while one of them is down.
