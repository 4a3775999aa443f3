# Bug 520: a keyed call's scan gave a part of its rows

Found by a tester (a model), in a case that [the rules for tables](../declared-tables.md) had left open.

## How it showed

A service had four shards and twelve members. In a method with a shard key, a scan of one day's seats in a table that was sharded by member gave 1 to 5 of the 12.
A scan of another member's loans, from `(n, 0)` to `(n + 1, 0)`, gave none. A list of members that was routed by its own cursor gave 4. No call failed.

## Cause

A scan was checked only if it found nothing, and its bounds had the same shard key.

## Fix

A routed scan of a table with a shard key is judged by the key that it names, whatever it finds. A prefix must include a shard key of this shard. A range must start at
a key of this shard, and end no later than the next shard key. For a string that is any string which begins with it. In a `shardedByKey()` table no two rows have one shard key,
so a range must have no start.

| Option | Verdict |
|---|---|
| Refuse every scan that does not fix the shard key | A string has no greatest value, so right programs scan from a key with an open end and stop at the next owner. Others scan their whole shard, as the simulator's wallets do |
| Require both bounds to be in this shard | `(n + 1, 0)` is the usual end of `n`'s rows, and mostly belongs in another shard |
| Return only the rows of the call's own key | It changes the answers of running programs in silence |
| Judge only the prefix or the start | Built first. A week of a table that was sharded by day still gave a part, if it was routed by its first day |
| Judge also how far the range goes | Chosen |

A scan with no start names no row, and returns its shard's rows. So does the rest of a range with an open end, or with a far end in a type other than a whole number, a string or a date. The manual says so.

## Tests

`WrongShardTest`, with a planted bug in `ShardBugs`. `keyed-scan-misses-rows` fails on 0.3.0, and follows the refusal's advice before and after a split.
