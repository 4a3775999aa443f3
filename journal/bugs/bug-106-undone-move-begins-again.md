# Bug 106: a move that was undone began again

Found by the tester of moves, resharding and growth (a model).

## How it showed

`move kv g0` undid a move that was still copying, and said so. The command that had begun it still ran, and took the shard to g1.

## Cause

That command polled with the request that begins a move. For the same reason, a late poll could undo the shard's next move.

## Fix

Once a command has seen its move copying, it only follows it (`MoveShard.follows`), which changes nothing. If the move is gone, the
command fails and says so. `balance --apply` and `reshard` move shards by the same code.

## Test

`UndoneMoveTest`, whose two cases were seen to fail with a poll taken as any other request.

## Scripts

`undone-move-begins-again` passes, also with `CONTROL=1`.

## Cost

One more command between nodes, which begins at cluster version 3. Until `stillframe upgrade` the bug remains.
