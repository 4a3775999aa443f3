# Where readers run, and how many

[The store](store.md), [the feed](feed.md), [the engine](engine.md) and [lanes](lanes.md) have their own files. This one
has what only separate machines showed.

## The problem

On the release a page ran on any of 84 nodes and fetched rows from the others. On one draw of slow machines, two full runs
of `peak.toml` at 60,000 took 762 and 784 µs a page, with p99s of 324 and 350 ms. Each page sent 5.5 batches, and each of 84
JVMs compiled the same code and cached the same rows.

Every figure below is from that same draw: 84 machines of 2 cores and 8 GiB, and six of 4 cores and 16 GiB, with round trips of
2 ms. The first runs were of 20 to 60 s on a new cluster, once each. No answer was wrong in any.

## Options

| Layout | Commit | µs a page | p50, p99, ms | What limited it |
|---|---|--:|--:|---|
| Six readers apart, which the generator shunned | 50982dc | 593 | 37, 2.7% refused | See the first wrong guess |
| Six readers apart | 6e67d52 | 372 | 34, 2.3% refused | Their cores |
| The same, with a quicker store and fewer repeated calls | 521521f | 350 | 7.8, 39 | Their cores |
| Followers as readers, with too small a store | df82d13 | 765 | 100, a third refused | Missing rows |
| 24 followers as readers, with room for every row | 4d97619f | 406 | 5.6, 27 | |
| The same, with calls sent to any node | 4d97619f | 654 | 21, 58 | Relaying, on all 84 |

Later runs played the whole file:

| Layout | Commit | µs a page | p50, p99, ms |
|---|---|--:|--:|
| Six readers apart | 798790a3 | 323 | 7.3, 33 |
| | 543fedc3 | 325 | 7.6, 32 |
| | a470a979 | 346 | 13, 56 |
| 24 followers | 798790a3 | 423 | 10, 68 |
| 36 followers | a470a979 | 523 | 10, 36 |

So the short run of 24 followers, which passed, was not repeated by a long one. In the last run apart the voters were dearer too,
which points to the machines, but the two builds were not run in turn.

Both layouts are kept, since they answer different questions. Readers apart are cheapest: only six nodes follow the
feed and compile the pages' code. Followers need no more machines.

A follower on 2 cores has one lane, which serves about 3,000 pages a second beside its other work. So the default is a
reader for every third host. It stops at 24, because each reader applies every update of every group: 12 more cost 6 cores, and still missed 30 ms.

## Where the CPU goes

At 521521f the readers took 12.5 cores and the voters 9.5. So a page costs 200 µs on a reader, and carries 150 µs of the
voters' work on its tenth of an update. With pages almost off, the same updates took 10.9 cores in all. **The goal of 150 µs
cannot be reached on these machines by making reads cheaper.** The voters' cost is mostly waking: 84 processes each wake for
50 blocks a second, with cold caches, and little of that grows with the number of updates in a block.

The machines' tunnel takes about one of each reader's four cores. That is not counted as the node's CPU, but it is why six
readers have too little slack for a p99 of 30 ms, or for a fault at the peak.

## A flooded reader

When a follower of each group lagged at the peak, reads queued on the readers, which passed the excess to voters. All 72
began to compile the pages' code and to follow other groups, and the cluster used 85 cores for 3 s. Since 2216f43b a flooded
reader refuses instead. At 3c63651d the same moment of `faults.toml` still took 53 cores for a second, and refused 47,000
pages over 3 s. What the voters did in that second was not profiled. At a quarter of the rate, no second's p99 passed 140 ms.

Small stores are worse. With room for a quarter of the rows, six readers apart served 30,000 pages a second at 730 µs. Offered 45,000 by
three generators, the cluster took 66 cores and served 22,000, almost none promptly, and voters were again running pages. That run was
void for late generators, and was not profiled.

## Wrong guesses

- **The first run measured the readers.** It measured relaying. The generator avoided any node much slower than the
  median, and six busy readers are slower than 84 idle voters. The 1.9 batches a page gave it away. Fixed in 6e67d52.
- **The collector was the next large gain.** In one process Serial beat ZGC by up to a quarter. Given to different readers
  of one cluster, no collector or inlining setting stood out from the spread between machines, 182 to 224 µs. Only
  [two readers on one machine](collector.md) showed G1's sixth.
- **A store that holds most rows gives most of the gain.** A page reads 100 rows, so a few misses in a hundred make
  nearly every page fetch and run again. That run was as dear as the release.
- **One hot shard's limit is its leader's service code.** At 30,000 logins a second on 2 cores, service code took 0.45 of a
  core, the consensus thread 0.30, the collector 0.27, and the tunnel most of the rest. It served 22,300. An earlier run,
  with followers as readers, fell to 4,000 a second with three elections. The leader was sending 13 MB/s, which fits
  asking every follower again for every open block. That was neither confirmed nor run again in that layout.
