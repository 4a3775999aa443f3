# Matching retries, and sharing the room for keys

## What a retry must match

A receipt kept 32 bits of a hash of the caller, the method and the argument. Some 60,000 tries found two calls that collide,
and a client's key then got the reply to the admin's call, while its own update never ran.

| Option | Bytes for a login's key | Why, or why not |
|---|--:|---|
| Two hashes of 4 bytes | 38 | The fault |
| Two of 16 | 62, by arithmetic | Sound, but keys are what bounds a group's rate of keyed updates |
| Two of 8 | 46, by arithmetic | A collision takes 2^32 tries, which anyone can make beforehand |
| Keys of each caller apart | The same | A retry under another name would run twice, where now it is refused |
| **Caller and method whole, and two of 6 under a secret salt** | 43 | Names are spelt once for each block. A collision can only be tried on the cluster itself, at 2^-47 each |

The leader derives the salt from its private key and sends it with the block, and the row keeps it. A hash under the cluster's
secret would have lost every key at a restore or a change of that secret. The caller is the client key's name for the same reason.

Hashing and packing took 0.5 to 0.8 µs for each key in either form, in bundles of 1,200 on a busy machine.

## Whose keys are refused

No key may go early, so room that a burst has taken is gone for ten minutes. It must be refused before it is the last.

| Option | Why, or why not |
|---|---|
| An even share for each service | A group with one busy service of ten would use a tenth of its room |
| A reserve above a common limit | A burst takes the room of a steady service as that one's keys expire, down to its reserve |
| **A multiple of what is free** | The largest is refused first, and a steady one keeps what it has. Alone, a service gets 82% |

Each burst leaves an eighth of what was free, so four in a row leave nothing. That is why each service also has a part of its
own. The shares come from the tree's sizes, and only when the room is nearly full, so no update pays for a count. Estimating a
whole shelf that way was a wrong guess: a quiet service was charged for the large rows in its neighbour's leaf.

## Few keys in each block

A row of its own costs a block's keys about 200 bytes. With many shards and short ticks most rows have one or two keys, so the room filled
after nine minutes of an ordinary load.

| Option | Why, or why not |
|---|---|
| A larger share of the heap | The memory is the cost, and the collector marks every row |
| Add each block's keys to the shard's last row | The log holds whole rows, so each key would be logged many times |
| Merge the rows in place, and search from the indexed height onward | No second entry in the index. But a row that has come from another group could hide a key, and that key's update would run twice |
| **Once a second, replace the small rows with a new one** | The index finds it like any other, and its old entries are only wrong hints. That costs 14 bytes a key |

Nothing is merged while the group takes part in a move or a resharding, which would copy those keys twice. A merged row has the latest
time of its parts, so a key may last up to 2 s longer. A new leader's count of [each user's keys](../docs/reference/limits.md#room-for-idempotency-keys) may miss the last second's.

| Ten minutes of keys, from the rate at which they grew | Before | After |
|---|--:|--:|
| The peak's updates, simulated at 5 ms: `auth`'s group, MB | 113 | 74 |
| The other eleven groups | 39 to 62 | 15 to 26 |
| Four real groups at 750 updates a second: `auth`'s group | About 35, where it refused | 17 |

No run lasted the 30 minutes. At scale 0.1 the benchmark's small heaps would begin to refuse logins at about 82 MB.

## Resharding

Every heir got every key, for its whole time again, and a merge added the copies up. A receipt now keeps its shard key's hash:
3 bytes for a number near a million, and 9 or 10 for a string. Heirs could instead have looked on their parent's shelf at no
cost in bytes, but a move of either would then have had to copy or keep the other's keys.
