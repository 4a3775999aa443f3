# Figures of earlier releases

The manual gave these figures until 0.6.0. It now has [only those that were measured again](../docs/reference/performance.md).

[Large clusters](../docs/scale.md) has 120 groups, and [Peers](#against-mongodb-and-valkey) compares other systems. No page of these runs was wrong.
A figure that names no release is of 0.3.0. Except where a commit is named, those were taken before its [fixes](cost-of-the-fixes.md), and with [lower compiling thresholds](warm-up.md) than it ships with, which matter in a node's first minute.

## On separate machines

Each figure is from [`stillframe bench`](../bench/README.md) at scale 1 (10 million products), with TLS and every page checked.
The cluster is 12 groups of 7, one replica on each of 84 virtual machines with 2 cores of AMD EPYC and 8 GiB, and six readers
of 4 cores and 16 GiB. Load comes from four others. CPU is that of every node's process.

A round trip takes 2 to 3 ms, through a tunnel that takes about a core of each reader. Speed varies up to twofold with the
machines' neighbours, so compare only rows of one set. A run is *void* if a generator sent over 1% of its requests late.

### The peak

`peak.toml --seconds 60` at 60,000 pages and 6,000 updates a second, each time on a new cluster. A page has 87 sub-reads. The
file passes if 99% of pages take under 30 ms. Each set of machines ran its rows in this order.

| Set | Release | µs of CPU a page | Readers | Voters | Pages' p50, p99, ms | Updates' p99 | Passes |
|---|---|--:|--:|--:|--:|--:|---|
| A | **0.3.0** | **262** | 142 | 119 | 4.7, 20 | 86 | Yes |
| A | 0.2.0 | 337 | 197 | 140 | 11, 55 | 97 | No |
| A | **0.3.0** | **321** | 161 | 160 | 13, 1,475 | 1,581 | Void. Its fill ran into the warm-up, so the check counted 2,895 updates that it had not sent |
| B | 0.2.0 | 342 | 201 | 141 | 15, 90 | 144 | No |
| B | **0.3.0** | **285** | 159 | 127 | 8.8, 136 | 186 | Void |
| B | 0.2.0 | 348 | 204 | 144 | 16, 97 | 143 | Void |
| | The hardware's limit, estimated | 37 | 13 | 24 | | | |

In the run that passed, a plain update's median was 38 ms and a checkout's 69, against 45 and 76 for 0.2.0. A reader took
4.6 GiB. **A new cluster refuses pages until its code is compiled**, for about 30 s at this rate.

With no machines apart, 0.2.0 cost 423 µs a page with 24 followers as readers. That layout has not been measured with 0.3.0.

### Other workloads

These ran with 0.4.0 at a base rate of 60,000 and scale 0.1, on seven shared nodes with 6 cores each and six readers with 8.

| Workload | Result |
|---|---|
| `faults.toml`, once | It passes, at 171 µs a page and a p99 of 18 ms. No call failed. Updates resumed 561 ms after the leading node was killed, 271 ms after it froze, and 692 ms after it was cut off |
| `readers.toml`, once | It passes, with a p99 of 20 ms. At least 99.4% of pages were good in every second |
| `surge.toml`, twice, both void | It fails narrowly. At twice the peak, 98.3 to 98.7% of pages were good, and most of the rest were in its first second. Beside 3,000 checkouts a second of a few products, no call failed, but only 98% of the pages after a write took under 50 ms |
| `peak.toml`, while all voters lost power for 3 s, once | No acknowledged update was lost, and pages were good again after 16 s |

The next ran once each with 0.3.0. They are shortened to 30 or 40 s, and are void or overloaded.

| Workload | Result |
|---|---|
| `peak.toml` at 120,000 | 98,700 pages a second were served, at 224 µs and a median of 61 ms. The rest were refused |
| `peak.toml` with room for a quarter of the rows (`--store-mb 770`) | 52,000 were served, at 454 µs and a median of 56 ms. 18% were refused |
| `flat.toml` with that room | All 31,500 were served, at 580 µs and a p99 of 60 ms |
| `writes.toml` | 32,600 pages a second, with a p99 of 80 ms, and 26,100 updates. 3% of updates were refused |
| `logins.toml` at 35,000, with the peak's data | One shard's leader took 11,100 a second, almost none of them promptly, and refused the rest |

**Give readers spare cores.** At this peak the six machines are about 70% busy, which leaves little for a fault.

## Where the time goes

`stillframe bench stages --scale 1 --seconds 12` runs pages on one thread. On a quiet machine, and in turn, 0.4.0 took 33.0 to 34.0 µs, and 0.3.0 took 44.3 to 49.9. These are the middle runs.
Of a page's 89 calls, 0.4.0 reuses 39, and the limit is for the work that remains.

| µs of CPU a page | 0.4.0 | Limit | 0.3.0 |
|---|--:|--:|--:|
| JSON in | 1.0 | 0.1 | 0.9 |
| JSON out | 4.8 | 0.9 | 5.0 |
| Waiting for rows sought ahead | 4.7 | 1.1 | 5.8 |
| Lookups and scans | 5.1 | 0.2 | 7.5 |
| Planning what to seek | 1.7 | 0.1 | 3.4 |
| Checks between services | 1.4 | 0.1 | 2.5 |
| Keys, and decoding rows | 4.9 | 0.4 | 7.5 |
| Calls, metering, the application | 9.9 | 1.3 | 12.4 |
| **All** | **33.5** | **4.2** | **45.0** |

With 0.3.0, the socket, TLS and HTTP took another 8.8 µs, where the limit is 6.5.

`stillframe bench stages --blocks DIR` watches a running cluster. This is the third run of set A, whose voters cost a third more
than in the first.

| µs of CPU a block, in a group of 7 | Cost | Limit |
|---|--:|--:|
| The leader | 5,300 | 1,430 |
| The follower that reproduces and feeds | 3,220 | 700 |
| Other followers that took most blocks at once (4.1 on average) | 9,770 | 2,210 |
| The rest (0.9) | 1,860 | 80 |
| **All** | **20,200** | **4,410** |

## On one machine

These ran on a virtual machine with 32 cores of AMD EPYC, over loopback.

### Shared nodes

Here seven nodes hold 12 groups of 7, with 0.4.0 as it was before indexes and watches. Both runs below passed. A third gave no result in its time, while the machine's host withheld cores.

```sh
./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls \
  --scale 0.1 --rate 60000 --warmup 60 --seconds 20
```

| Cores in all | Voters' cores | µs of CPU a page | Pages' p99, ms | The same after a write | A login's median; a checkout's |
|--:|--:|--:|--:|--:|--:|
| 9.7 | 3.5 | 154 | 8.0 | 13 | 21; 42 |
| 10.3 | 4.1 | 164 | 9.6 | 14 | 19; 37 |

These ran once each on such a machine, and none passes:

| Change to the command | Result |
|---|---|
| `--warmup 0 --seconds 28` | 99% of pages were good from second 20. The host withheld some cores |
| `--rate 120000 --warmup 30 --seconds 8` | 116,000 pages a second were served in 19.6 cores, about half of them within 30 ms |
| `logins.toml` on one group of 3, with `--rate 80000 --warmup 35 --seconds 10` | 79,600 logins a second were served in 7.5 cores, with a p99 of 524 ms |

With a node for each replica, the peak took 17.1 to 18.7 cores at `85d43b0a`, and a new cluster refused pages for its first 45 to 60 s.

### Against 0.3.0

The command above ran with `--rate 40000 --warmup 45 --seconds 15`, three times for each release, in turn. Each has its default layout, and 0.4.0 is its commit `cbff6e97`.
The first run of 0.3.0 collapsed while the machine's host withheld cores, and is left out. The other five passed.

| Release | µs of CPU a page | Readers' cores | Voters' cores | Pages' p50, ms | Pages' p99, ms | A login's median; a checkout's | Memory, GiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| **0.4.0** | 216, 193, 210 | 4.3 to 5.0 | 3.8 to 4.1 | 1.8 to 2.1 | 7.2 to 8.6 | 18 to 20; 34 to 39 | 21 |
| 0.3.0 | 336, 360 | 7.2 to 7.5 | 7.0 to 7.6 | 0.7 | 14 to 15 | 25 to 27; 37 to 39 | 41 |

### A node for each replica

The releases ran in turn, three times each, and all passed. Release 0.4.0 is here its commit `1322a1ac` with the compiled reads of `3df675da`.

```sh
./stillframe bench workloads/peak.toml --groups 6 --replicas 3 --readers 1 --readers-apart --tls \
  --scale 0.1 --rate 20000 --warmup 40 --seconds 10
```

| Release | µs of CPU a page | Reader's cores | Voters' cores | Pages' p99, ms | A login's median; a checkout's |
|---|--:|--:|--:|--:|--:|
| **0.4.0** | 264, 260, 247 | 2.2 to 2.4 | 3.0 to 3.2 | 6.6 to 9.1 | 12; 24 to 25 |
| 0.3.0 (`0b03404d`) | 242, 240, 238 | 2.9 to 3.0 | 2.0 to 2.1 | 3.8 to 4.4 | 20 to 21; 34 to 35 |

In this layout 0.4.0's updates are quicker, and its voters cost half as much again. A page that follows a write has a p99 of 15 to 17 ms, against 5 to 6.

### Atomic updates

Six groups of 3 ran as 18 processes without TLS, beside the Java client, with a million members. Each row covers three runs of 6 s, which ended before their check of the balances.

```sh
java -cp 'dist/lib/*' examples/studio/Transfers.java URLS 1000000 6 1500 5000 10000 10000 10000 1000:1.5 20000:1.5 20000 -50 50
examples/studio/postgres.sh 6 1 64 256 4:1.5 16:1.5 64:1.5
```

| Transfers offered a second | Served | Median, ms | p99, ms |
|---|--:|--:|--:|
| 10,000 | All | 34 to 81 | 51 to 250 |
| 20,000 | All | 65 to 73 | 105 to 155 |
| 1,000, at a Zipf exponent of 1.5 | All | 30 to 63 | 121 to 316 |
| 20,000, at that exponent | 9,457 to 16,370 | | |
| 50, where a plain update takes 4.4 to 6.2 ms (two runs) | All | 7.6 and 9.1 | |
| As many as PostgreSQL 18 takes, serializable and with a synchronous standby | 14,880 to 22,292; at that exponent, 1,229 to 1,546 | | |

### Other features

These ran on three or four cores of a machine that had other work, so treat them as rough.

| What | Method | Result |
|---|---|---|
| 50 rows from an index over 12 shards and 10 million rows, on one node | `bench/index-scan 10000000 8`, three times | 112 to 115 µs of CPU, against 152 to 172 for a plain scan on each shard. The fill took 100 s |
| 10,000 watches, beside 1,000 pages and 600 updates a second | `stillframe bench watches --watches 10000 --rate 1000 --updates 600 --scale 0.02 --seconds 10 --warmup 48`, once | A change arrived within 7 ms at the p99, and reached all watches in 0.5 s. They took 1.1 times the CPU of polling each second |
| A backfill of 2 million rows | The script `backfill-through-faults` with `CONTROL=1 HEAP=512m ROWS=2000`, three times | 37 to 38 s. A user's p99 went from 15 to 21 ms to 24 |
| An export of 3 million rows | The script `export-under-writes` with `CONTROL=1 ROWS=3000000`, once | 19 s, or 23 s as CSV |
| Following 2 million rows | `clients/time-following.sh`, three times | 4.2 to 5.9 s in TypeScript, and 5.5 to 7.0 s in Java |

### Other figures

These are of 0.2.0, one run each:

| What | Method | Result |
|---|---|---|
| No readers | `peak.toml` at 12,000, scale 0.05, 6 groups of 3, `--readers 0` | 922 µs a page, against 478 with readers |
| A reader's cores | `wrk` on `examples/feed`, 64 connections, TLS | 5,900 to 6,400 timelines a second on one core, and 41,000 to 48,000 on eight |
| Moving a shard | 3 million rows, while it takes updates | 20 s. The slowest update took 141 ms |
| Idling | 84 nodes with no application, in their fifth minute | 0.73 cores |

## Against MongoDB and Valkey

[`peers/`](../peers/README.md) serves Quillmarket's pages from a Java server over MongoDB or Valkey. Here each system
plays `peak.toml` on the same cores of one machine, with the same data and generator. Stillframe has 3 groups of 3 and one
[reader](../docs/operate/readers.md) with no vote. Each peer has the best layout that we found for it. Stillframe's figures are of
release 0.2.0.

| Pages for each core, at the same rate | Stillframe's, over the peer's | Aim |
|---|--:|--:|
| Merged MongoDB at 21,000 a second, against a reader set to 4 [lanes](../core/READS.md#lanes) | **3.3** | 3 |
| The same, against a reader with the default of one lane for each core | 2.6 | 3 |
| Valkey at 60,000 a second, against a reader with the default | 1.2 | 2 |

These are ratios of medians. Valkey promises far less, and at 100,000 pages a second it is a tenth cheaper than Stillframe at 60,000.
*Merged* keeps one row for each product and each seller, which Quillmarket's rules forbid but a team with one database might choose.

### The runs

Each cell has three runs, in order. Bold misses 30 ms. A layout is groups or shards × replicas. No run had a wrong answer.

| System | Rate | Pages a second for each core used | p99, ms | Updates' p99, ms | Memory, GiB |
|---|--:|--:|--:|--:|--:|
| Stillframe 3x3, 4 lanes | 21,000 | 5,710, 5,490, 5,460 | 5, 10, 5 | 47, 47, 47 | 13 to 14 |
| Stillframe 3x3, 24 lanes | 21,000 | 4,310, 4,200, 4,350 | 3, 3, 3 | 47, 47, 47 | 10 to 11 |
| MongoDB 1x3, merged | 21,000 | 1,660, 1,790, 1,690 | **34**, 29, **33** | 86, 82, 86 | 5 |
| Stillframe 3x3, 24 lanes | 60,000 | 5,030, 5,150, 5,150 | 7, 8, 7 | 54, 53, 53 | 10 to 11 |
| Valkey 4x3 | 60,000 | 4,270, 4,290, 4,350 | 10, 7, 5 | 6, 5, 4 | 3 |
| Valkey 4x3 | 100,000 | 5,810†, 5,680†, 5,680 | **149**†, **81**†, 15 | 106†, 42†, 8 | 3 |

†Void, because the generator ran late. Stillframe has not been measured at 100,000.

A build between 0.5.0 and 0.6.0 served 60,000 pages a second at 11,800 for each core, in one run on a busy Xeon. Valkey's runs there [were void](peers.md#the-sixth-comparison-which-is-void).

With every default, two followers are the readers. One shorter run of that at 21,000 gave 3,340 pages for each core, twice merged MongoDB's.

### What each promises

| | Stillframe | MongoDB | Valkey |
|---|---|---|---|
| An acknowledged update is | on a majority's disks | on a majority's disks | in one process's memory |
| A page reads | one frame | one snapshot | whatever each replica has |
| Checkout survives a crash | yes | no | no |
| Idempotency keys, proofs | yes | no | no |
| Checked in these runs | every page, against the logs | a sample's shape and sums | a sample's shape and sums |

The peers also [have it easier](../peers/README.md#where-the-peers-have-it-easier): their server knows the whole schema.

### Method

JDK 25, MongoDB 8.3.7 and Valkey 9.1.0, on an otherwise idle virtual machine with 32 AMD EPYC cores. Data is at scale 0.1, and
traffic is on loopback without TLS. CPU and memory cover all of a system's processes. Pages that follow updates add 5% to each rate.

```sh
same="--cores 0-23 --generator-cores 24-31 --seconds 10 --warmup 4"
peers/run mongo --layout 1x3 --loops 3 --cache-gb 4 --rate 21000 --first-seconds 25 --merged $same
peers/run valkey --layout 4x3 --loops 12 --rate 60000,100000 --first-seconds 10 $same
peers/run stillframe --layout 3x3 --readers-apart --lanes 4 --rate 21000 --first-seconds 30 $same
peers/run stillframe --layout 3x3 --readers-apart --rate 21000,60000,100000 --first-seconds 20 $same
```

- The four commands took turns, three times. Each starts and loads its system anew, and throws away a first run.
- Each figure is one run of 10 s. Treat differences under 20% as ties.
- The machine's host kept its cores waiting for 1 to 2% of the peers' runs, and for under 0.3% of Stillframe's. That may have raised the peers' p99.

[The journal](peers.md) has the other layouts and settings that were tried.
