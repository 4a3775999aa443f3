# 1943: An update was refused for a shard that its client never named

Found by market seeds 1183 and 1372 at `1cf55d60`, and traced by a fixer (a model). It was not shown on real processes.

## How it showed

After a forced election had lost a split, a keyed update got `not_found` for `items-4`.

## Cause

A node chose the shard by the lost split. The leader looks for the shard again only if it knows of a resharding, and it knew of none.
A lost merge gave `bad_request` in the same way, and let an update with no shard key run in one shard of many.

## Fix

If the client named no shard, and the leader finds that the key belongs to another than the node chose, it answers `unavailable`.
An update with no shard key that names no shard is always checked against the leader's number of shards.

## Test

The three cases of `LostLayoutTest` failed without the fix, and pass with it. They give the leader what such a node sends.

## Cost

The leader parses a call twice if it refuses the argument.
