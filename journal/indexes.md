# Indexes as hidden tables and hidden methods

## The problem

In a trial of 0.3.0, an index that was kept by messages lacked a new document in 90 of 100 tries, and a unique name took 48 lines and polling. Atomic updates made both
possible by hand, but every writer had to remember the index, and nothing filled one for rows that were there already.

## The rule

**In a shard whose fill row calls an index whole, the entries are exactly those that the running release's function gives for that shard's rows.** A scan reads that row in every shard, and is refused if a fill is under way.

| What could break it | What keeps it |
|---|---|
| A `put` or a `delete`, also of a borrowed row or in a backfill | `IndexWrites` changes the entries in the same transaction |
| Expiry | A worker names the entries. The block deletes them with the row, if the row is unchanged and none of them is lent |
| A release that adds the index, or brings it back | The block that activates it writes the fill row, in each of the group's shards |
| A release with another function | It is refused if it gives any stored row another entry. The deployment's fence holds new rows to the same test |
| A crash during a fill | Each step is an update, which changes the entries and the fill row together |
| A move or a resharding | Entries and fill rows are rows of the shard. A resharding sorts an entry by its row's key, and the block that switches gives each new shard the hindmost fill row of its old ones |
| A lost majority | [The shards that are in doubt get a fill row](bugs/bug-1000-forced-election-tears-index.md) before anything can scan them |

A scan is calls of hidden reads of the service, and a fill's step is a hidden update. So both engines, reuse, fetches, proofs, loans, backups and reproduction have no code for indexes.

A new unique key is claimed by finding it absent in all shards, which an atomic update keeps true until its commit. That look could miss a row with no entry yet, so it is refused during a fill. Stored rows may share a key, so once all shards
are filled, each checks its entries against all the others', and only then is it whole.

## What was considered

Only the choices in bold were built. The others were ruled out by argument.

| Question | Choice | Why, or why not |
|---|---|---|
| Where does an entry lie? | **In its row's shard** | Writes and expiry stay in one group. An ordered scan must ask all shards in any case, since shards are picked by hash |
| | In the shard of its own key | A claim would need one group and not all. But every write would be atomic, and expiry would have to borrow rows |
| What does it hold? | **Only the two keys** | A scan decodes only its page's rows. Erased fields and changes of type do not concern it |
| | A copy of the row | It saves a lookup for each row, and doubles the data and every write |
| How is a changed function noticed? | **By the stored rows** | It is exact, and an unchanged index never stops serving. Each deployment reads the indexed tables |
| | By a version that the author declares | To forget it would give wrong answers |
| | By a hash of the code | It would have to cover constructors, constants and virtual calls, so a harmless edit would take the index away for a whole fill. [A hash now decides whether the rows are read](tenant-indexes.md) |
| How many entries is a shard asked for? | **Its share and three standard deviations, and more if those run out** | 11 each for a page of 50 over 12 shards |
| | The whole page | 600 entries for that page |

## What was measured

All ran on four cores of a shared machine with AMD EPYC processors, which also ran the load. Each cell has three runs, in turn with the others of its table.

`bench/index-scan 10000000 8` has one node with 12 shards. Both reads return 50 rows and check them, and none failed. The plain one scans 50 rows of each shard.

| Rows | Plain scans, µs of CPU a read | The index | Its fill, once | Another jar that keeps it, once |
|--:|--:|--:|--:|--:|
| 1,000,000 | 116, 113, 121 | 107, 92, 84 | 12 s | 4 s |
| 10,000,000 | 152, 159, 172 | 115, 113, 112 | 100 s | 22 s |

For writes, `wrk` kept 256 updates open for 5 s. Each put one new row into 12 shards on 3 groups of 1.

| The table has | Updates a second | µs of the nodes' CPU each | Median, ms |
|---|--:|--:|--:|
| No index | 11,178, 12,165, 12,333 | 95, 67, 63 | 21, 20, 20 |
| An index | 11,147, 11,247, 12,415 | 85, 80, 74 | 21, 21, 20 |
| A unique index | 3,318, 3,321, 3,866 | 555, 637, 533 | 74, 72, 62 |

In the first warming round of unique keys, 117 updates failed, and their codes were not recorded. None failed afterwards. When that load was repeated on cold nodes and busy cores, all 386 refusals were `overloaded`, with the reason `update_queue`, which clients retry.

## What is not solved

- **A new unique key costs about eight plain writes, and needs every group of its service.** A second table of claims, sharded by the key, would need one group. Expiry would have to clear it lazily. A [local index](tenant-indexes.md) avoids it for keys within a tenant.
