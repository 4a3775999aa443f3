# 2017: A backfill succeeded although a group had lost its steps

Found by the recorder of losses amid changes (a model), on real processes.

## How it showed

`backfill` had finished a small shard, and was still at work on a large one. The small shard's group lost its majority and those steps, and
rejoined. The command later said that it had finished, with that shard's rows unvisited.

## Cause

`BackfillDriver` kept each shard's last answer, and asked a finished shard again only after a resharding.

## Fix

Once every shard has said that it has finished, the driver looks at each again. It ends only after a round of looks with no step in between.

## Test

`BackfillDriverTest` failed without the fix, and passes with it. The script is `backfill-succeeds-over-lost-steps`.

## Cost

A backfill takes one more update for each shard, and needs all of the service's groups at its end.
