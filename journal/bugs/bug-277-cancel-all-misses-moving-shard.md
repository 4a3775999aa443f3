# Bug 277: `timers cancel --all` succeeded, and left the timers of a shard that moved meanwhile

Suspected by a developer, and shown by the tester of the operator's tools (both models).

## How it showed

One group answered before the shard came, and the other, behind a slow link, after it had gone. The command said "cancelled 0 timers".

## Cause

Each group answers at its own moment, and nothing compared where the shards lay. The `messages` commands ask in the same way, and their
`retry` and `drop` also passed over a paused shard in silence.

## Fix

`ShardWatch` notes each group's shards before and after it asks, and the command fails if they differ. `TriageJob` is `unavailable` if it has
passed over a message.

A shard that moved away and back within one request was still missed, as `cancel-all-misses-returning-shard` showed. So it also compares how often
each group's shards have moved, which is the new gauge `shard_moves`.

## Test

`TimersBesideMoveTest` and `ShardWatchTest`, each seen to fail without the fix.

## Scripts

`cancel-all-misses-moving-shard` and `-returning-shard` pass, also with `CONTROL=1`.

## Cost

A round of status for each page. A command beside a move or a deployment may have to be run again.
