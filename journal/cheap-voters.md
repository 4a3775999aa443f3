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

## A second round

At `d6404a1` a group of 7 spent 7,440 µs on a block, where a bare program with the same batches, syncs and updates needs 2,460. The
profile was flat: a long path through cold caches, for each of 59 wake-ups. So each change is small.

The gains marked ± come from one cluster of 2 groups of 7 with TLS, at 300 updates and 100 blocks a second, on four shared cores of an
AMD EPYC virtual machine. The changes were switched on and off each second, in 22 pairs. They are shares of the working threads' time.
The others are shares of a profile from before the change, and so are upper bounds.

| Change | Gain by itself |
|---|---|
| [Quick syncs on the replica's thread](node-loop.md#jobs-on-the-replicas-thread) | 7 ± 2%, and 13 ± 3% in an earlier run |
| Quick blocks of updates there too | 4 ± 2% |
| No turn for an acknowledgement, report or update that decides nothing | 2 ± 2% |
| [Messages ride on the seals](#messages-ride-on-the-seals) | 1.4 to 1.8 batches fewer for each message |
| TLS records through shared buffers, straight to the socket | Netty's share of a leader's thread fell from about 13% to 3% |
| A crowd's sample goes to two followers, not five | Samples were 17% of the thread of a follower outside the quorum. With one follower, 2 ± 4% in all |
| The log of changes is sorted every 400 ms, not for each block | It was 7% of a follower's thread; 1 ± 4% in all |
| A follower with no calls leaves their protocols out of its turns | They were 13% of an idle follower's thread |
| The loop's body is a method | The loop was still interpreted after minutes, and took 2 to 3% of the thread |
| Huge pages are collapsed eight at a call, and only when the heap has grown by a quarter, or after minutes | Little: that thread took 7% of the voters on separate machines before, and 5% on 840 young ones after. Most is the copying itself |
| So that thread may use 2% of what its node has | At most 3% of those 840 voters. A follower that does little keeps small pages for longer |

At first a sample went to one follower in turn. But after a failover every block waits for the next reproducer, whose code would then still be
interpreted, so that one gets every sample too.

### Messages ride on the seals

A checkout sends messages to other groups, and each has an acknowledgement. With many groups, nearly every one was a batch of its own. But
in a crowd each leader trades a batch with its hub in every round, at the very moment when its messages are certified. In the simulator,
1,000 messages among groups of one added these batches:

| Groups | Straight to the receiver | By way of the hubs |
|--:|--:|--:|
| 8 | 1,402 | 4 |
| 24 | 1,772 | 0 |

A leader gives its hub 8 KiB a round at most. One that has to repeat a message, or gets an old one again, goes straight for 3 s. At first any
repeat counted, and up to half of the messages then went straight: a channel that has just been acknowledged sends its last message again
along with the next.

### Not kept, or not built

| Option | Why not |
|---|---|
| Later compiling of what runs only at a start: class files, jars, ASM | A node's first 12 s took 7.6 and 7.8 s of CPU, against 7.5 and 8.1 |
| The JDK's own thresholds for the optimising compiler | 7.2 and 7.0 s there, but a block's code then stays in its slow form for minutes |
| No traps in compiled code, so that less is compiled twice | Under load for a minute, about 8% less compiling and 3% more in the threads, both within the noise of one run |
| The word's confirmation rides on the next append | It would spare six batches a block, but every read with a new token would wait for a tick |
| Replies ride on the words, by way of the hubs | It would spare a batch for each reader and block, the largest gap left on a leader. Each update would wait for the slowest group's echo, an estimated 3 ms |
| Followers outside the quorum hear from the leader twice a second | Their loyalty would lapse in between, so one cut link could depose a leader, and they would count as out of touch |

The compilers remain the largest cost of a cold node: in its first minute on starved cores they take more than all its other threads.

## Idle

Nothing here helps an idle cluster. Three groups of 7 with TLS took 0.36 cores against the release's 0.34, side by side on a busy
machine, 100 s after their start, and a quarter of that was compiling. A follower still wakes for four blocks and four heartbeats
a second. Fewer would slow the detection of a frozen leader, or age the idle frame.
