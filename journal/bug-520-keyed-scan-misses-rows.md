# Bug 520: a keyed call's scan gave a part of its rows

Found by a tester (a model), in a case that [the rules for tables](declared-tables.md) had left open.

## How it showed

A service had four shards and twelve members. In a method with a shard key, a scan of one day's seats in a table that was sharded by member gave 1 to 5 of the 12.
A scan of another member's loans, from `(n, 0)` to `(n + 1, 0)`, gave none. A list of members that was routed by its own cursor gave 4. No call failed.

## Cause

A scan was checked only if it found nothing, and its bounds had the same shard key.

## Fix

A routed scan of a table with a shard key is judged by the key that it names, whatever it finds. A prefix must include a shard key of this shard. A range must start at
a key of this shard, and in a `shardedByKey()` table, where no two rows have one shard key, it must have no start.

| Option | Verdict |
|---|---|
| Refuse every scan that does not fix the shard key | A string has no greatest value, so right programs scan from a key with an open end and stop at the next owner. Others scan their whole shard, as the simulator's wallets do |
| Check both bounds | `(n + 1, 0)` is the usual end of `n`'s rows, and mostly belongs in another shard |
| Return only the rows of the call's own key | It changes the answers of running programs in silence |
| Judge the prefix or the start | Chosen |

A scan with no start names no row, and returns its shard's rows. So does the part of a range that runs past the key that it started at. The manual says both.

## Tests

`WrongShardTest`, with a planted bug in `ShardBugs`. `keyed-scan-misses-rows` fails on 0.3.0, and follows the refusal's advice before and after a split.
