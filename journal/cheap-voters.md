# Cheap voters

## The problem

With almost no pages, 60 replicas took 13.4 cores for 6,000 updates a second. A follower paid about 330 µs for each block and
100 µs for each update. Idempotency keys took two rows of the tree each, and capped a small node at 850 keyed updates a second.

## What was done

| Cost | Remedy |
|---|---|
| Each update on each follower | [Outcomes in the log](outcomes.md), applied once a second |
| Each block in every group | 20 ms between blocks while updates crowd. The signal rides on the seals, since a group that is slow to seal makes the others' haste pointless |
| Each block on each follower | Only a quorum gets it at once, with no spare. A commit that is 5 ms late goes to all |
| A batch for each update | Two batches a tick for each leader, just before the tick. This replaced gathering by a hot leader's followers |
| JSON on the leader | The node that takes an update parses it and writes its reply |

`updates.toml` at 1,500 updates a second on 3 groups of 7 with TLS, on 8 cores of an otherwise idle 32-core AMD EPYC virtual
machine. Three runs each, in turn, of 15 s after 50 s. The cores include compiling, which had not ended, and two followers' work
as readers.

| | Cores | Login p50, p99 | Checkout p50, p99 |
|---|--:|--:|--:|
| `5b61dd7` | 4.38 to 4.62 | 7, 18 to 22 ms | 9, 27 to 34 ms |
| `2614985` | 2.02 to 2.35 | 22, 36 to 40 ms | 42, 59 to 68 ms |

That is half, and the aim was 40%. The latency is the price, and `crowded_block_interval_ms` sets it.

What is left is waking and sending. In the simulator, 12 groups of 7 with 500 updates a second each send about 37 batches for
each block: 9 for the append and its acknowledgement, 6 for confirming seals, 7 for updates and replies, 4 for readers' feeds,
4 for checkouts' fetches, 3 for seals and 2 for reproducing. No one of them is worth a redesign, and a 40 ms interval would
take a checkout past 100 ms.

## Telling a crowd

A rate alone is not enough. Clients that wait for each answer send less when blocks are rarer, so they would be slowed
fourfold for nothing. The leader therefore tries the longer interval for half a second, and goes back if arrivals fall by 40%.

At first a leader counted only its own overlapping updates. Twelve groups with 40 updates a second each then sent 5,675 batches
a second for each group, three times what they send at 500 each. It now also counts updates that arrive while another group's
is under way.

## Receipts

| Option | Bytes for a login's key | |
|---|--:|---|
| Two rows of the tree | About 100 counted, and more in the tree | Four writes of the tree for each key |
| Sorted runs on disk, behind filters | About 2 in memory | Not built. Checkpoints, transfers, backups and moves would each need a second path, and a lookup would probe 60 runs |
| The client says which replies it has | About 0 | Not built. It does nothing for a plain HTTP client |
| **One row for each block and shard, and an index outside the state** | 37 | One write of the tree for each block |

The row is ordinary state, so everything that copies state copies it. The index only gives hints, so a discarded block needs no
undoing. A login's reply would be 40 of 75 bytes, so replies are stored as a shape and its numbers. A general compressor would have to give
the same bytes on every JDK, since another replica must reproduce them.

## The hot leader

`logins.toml` on one group of 7 with TLS, on 24 cores of that machine, so a leader was not held to two. One run of 15 s each. The
new build had three readers with no vote to take the calls, whose cores are in brackets.

| | Logins a second | p50, p99 | Cores |
|---|--:|--:|--:|
| `5b61dd7` | 15,000 | 8, 16 ms | 4.15 |
| `5b61dd7` | 30,000 | 36, 174 ms | 7.06 |
| `2614985` | 30,000 | 41, 63 ms | 3.60 (3.92) |
| `2614985` | 60,000 | 92 ms, and 5% refused | 7.12 (6.45) |

With logins alone at 25,000 a second on a busy machine, a leader spent 20 µs an update on its service thread, 8 on its replica
thread and 16 in the collector. Of the service thread, 26% was hashing, 24% searching and copying the tree, and 8% receipts.
It also kept each reply for eight seconds in case of a second copy; it now keeps eight bytes, and answers from the receipt.

Not tried: keeping fewer snapshots, which would spare the collector. A fetch at a dropped height would then apply thousands of
rows on the replica's thread.

## Idle

Nothing here helps an idle cluster. Three groups of 7 with TLS took 0.36 cores against the release's 0.34, side by side on a busy
machine, 100 s after their start, and a quarter of that was compiling. A follower still wakes for four blocks and four heartbeats
a second. Fewer would slow the detection of a frozen leader, or age the idle frame.
