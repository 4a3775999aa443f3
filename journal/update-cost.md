# What an update costs

Early reads and gathering by followers have been replaced by [order without clocks](order.md) and [crowded blocks](cheap-voters.md).

## The problem

Checkout's p99 was 61 to 70 ms while plain updates had 33. And `auth`'s one leader was saturated by the 15,000 logins a
second of the tenfold peak, with 61% of its time in cutting and applying blocks.

Everything here ran on 12 cores of a shared 32-core AMD EPYC virtual machine, with the generator on the same cores.

## Checkout waited for two cuts

The first try began at the cut after its arrival. Its frame was one 5 ms interval before that cut, which under load lies
between two blocks, so the reads also waited for that very cut to be certified everywhere.

- The frame is now the last block's stamp, unless that is over four intervals old. A reply that is released by the clock
  outwaits the margin by those four intervals, so the frame still covers every acknowledged update.
- A method that called reads the last time runs on arrival, in a block that is thrown away, only to start them. That run
  takes the place of the first one in a cut, so no update runs more often than before. If it asks for nothing, the method
  is forgotten again.

`peak.toml` at 4,000 pages a second on 3 groups of 3, with blocks every 10 ms, one run each:

| | Checkout p50 | Checkout p99 | Login p99 |
|---|---:|---:|---:|
| Before | 39.7 ms | 46.6 ms | 26.5 ms |
| After | 29.4 ms | 36.6 ms | 26.5 ms |

Running every update on arrival would double the plain ones. Running again as each answer comes would help only an update
with several rounds of reads, and would cost checkout one more decoding of its listings. Neither was built.

## The profile

One group of 3 with a million users took 15,000 updates a second, 84% of them logins, in blocks of 5 ms. Half of applying
was hashing, and under half of that was SHA-256. The rest was waiting for memory: an inner node's preimage needs the hashes
of up to sixteen children, and each lies on another page. Next came finding the row (a seventh), and storing the receipt.

In microseconds of CPU for an update, from 10 s of samples. Followers' figures are the two followers' means.

| | Before, two runs | Children loaded together | Preimages kept |
|---|---:|---:|---:|
| Follower: applying | 15.0, 15.2 | 13.2 | 11.3 |
| Follower: of that, hashing | 7.2, 7.5 | 6.3 | 4.2 |
| Leader: cutting | 18.7, 18.0 | 15.7 | 13.9 |
| Leader: settling | 1.9, 2.0 | 0.8 | 0.8 |
| Leader: its whole thread | 42.8, 41.6 | 38.2 | 36.8 |

Both later columns include the three smaller changes below. A run beside other work, without the sliced pages, had
hashing at 5.1 and applying at 13.9, so the machine moves these figures by as much as a fifth.

| Option | Result |
|---|---|
| Load all children's hashes in one short loop, so that the misses overlap | Hashing 15% less. Dropped for the next |
| The newest version of an inner node keeps its preimage, and patches the children that changed | Hashing 43% less. Kept. It costs up to about a tenth of the state, by arithmetic, which `bytes` cannot count because checkpoints are cut by it. So a block keeps none once the state is past half its limit |
| Slice a page without unpacking its rows, for splits and for deleting the first row | A queue of receipts, on the tree alone: 760 to 700 ns for a put and a delete. Kept |
| Forget replies in order of arrival, not from a heap, and drop their tickets | Settling 1.9 to 0.8 µs. Kept |
| No streams in a block's set-up, and a copied `MessageDigest` | About 2% of a follower in a profile of the peak. Kept, but not measured apart |

## Syncs

A C program appended 2 KB every 10 ms to a padded file, on ext4 over virtio. CPU for each, in two runs:

| How | µs |
|---|---|
| `pwrite` and `fdatasync`, as the log does | 75, 81 |
| The padding written 16 KiB at a time, for smaller folios | 66, 72 |
| `O_DSYNC` | 68, 81 |
| `O_DIRECT` and `fdatasync` | 63, 75 |
| `O_DIRECT` and `O_DSYNC` | 64, 72 |

The best saves an eighth of something that is 7% of a follower, so nothing changed. Only fewer syncs would matter: longer
blocks, or followers beyond a majority that sync late. The second was not built, since a commit would then wait for the
slowest of a few followers, not the fastest of many.

## A saturated node did not answer

Three nodes on two cores were offered 60,000 updates a second. No probe on a new connection was answered within 6 s, and
the kernel's accept queue stood at its 4,096. The node accepted one connection in each turn. Raising Netty's
`maxMessagesPerRead` changed nothing; turning off `respectMaybeMoreData` did. The queue was then empty, and 15 probes were
answered in 0.04 to 0.31 s. They carried no key, so they timed the way to the node's thread and not the writing of a report.

The slow accepts had been admission control by accident. In that overload, four to five times what the nodes could serve,
they now refuse 17,000 calls a second and complete 7,600 updates and 1,750 pages, where they had completed 11,700 to 14,600
and 1,150 to 1,470 and left the rest unconnected.

## Wrong guesses

- `TreeBenchmark` put kept preimages at 12% of a write and loading together at 8%, too close to repay the memory. Its tree
  stays in the cache between commits, and a replica's does not.
- `Room` makes no second descent unless the group is nearly full, and encoding a result twice is under 1% of a node.
- The restart that took 22 s with 1 GB did not recur. `rejoin.toml` on six cores gave 5.5 s, and a profiled restart 6.3 s, of
  whose CPU 42% was parsing and hashing the checkpoint and 7% replay. The slow run was on a far busier machine.

## What is left

The collector took 7 to 16 µs an update on the leader and 4 to 12 on followers, mostly in marking. The leader allocates about
13 KB for an update, and nothing in it stands out: receipts are a fifth, and JSON's parsers and generators another.
