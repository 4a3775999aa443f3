# Bug 3: During a merge, an update's `askAll` saw only some shards

Found by the tester of moves, resharding and growth (a model).

## How it showed

While 4 shards became 2, updates that summed all of them committed 450 for 1000.

## Cause

A try kept its answers when the group's catalog changed. The next run asked the two new shards, and was given the answers of
the old shards of those names.

## Fix

A try belongs to one catalog. `Trial` begins another, at a new frame, when that changes. Handlers and callbacks use the same
code.

## Test

`PremisesTest.itAsksEveryShardAgainOnceTheyHaveBeenMerged`, which was seen to fail without the fix.

## Scripts

The script passed `--key` to `reshard`, which is gone, so it stops in its set-up. Its copy in
`system-tests/src/test/scripts/` declares the table's shard key instead, and is otherwise the same. That
`merge-halves-ask-all` passes (7,919 right totals, and 45 refusals), and so does its control.

## Cost

An update whose reads are under way at a deployment, move or resharding makes them again.
