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

## Resharding

Every heir got every key, for its whole time again, and a merge added the copies up. A receipt now keeps its shard key's hash:
3 bytes for a number near a million, and 9 or 10 for a string. Heirs could instead have looked on their parent's shelf at no
cost in bytes, but a move of either would then have had to copy or keep the other's keys.
