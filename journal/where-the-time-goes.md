# Where the time goes

Each section is one run of the main job at full size, made before choosing what to speed up, or after a big change.

## Before the speed work for 0.6.0

The run is the peak with its full data, on 12 groups of 7 with TLS, at `7fc5acc9`. Its seven shared nodes and two readers were processes on 28 cores of one Xeon, so
a "machine" below is a process, and links were loopback. Ten times the peak, on many machines, has not been run on this code.

```sh
./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --scale 1 --rate 60000 --warmup 50 --seconds 60
```

It served 62,983 pages and 5,998 updates a second. All 3.8 million pages were checked, and none was wrong. It missed its rule for the worst second, in the two seconds named below.

| | Measured | Limit | How the limit was counted |
|---|--:|--:|---|
| CPU for a page, all nodes, µs | 207 | 37 | The next two rows, with one update for every ten pages |
| Of that, readers | 106 | 13 | 4.2 for the engine's cache misses when they overlap, 6.5 for one read, one write and AES, and the rest for the feed |
| Of that, voters | 101 | 24 | A skeleton of seven processes that only send, hash and sync takes 240 µs an update |
| A page, typical; slowest 1%, ms | 2.5; 18.0 | 0.04 | Its CPU, and a round trip on loopback between two sleeping threads |
| A page after the caller's own update | 3.7; 27.8 | 0.04 | The same |
| A login | 15.9; 57.9 | 2.6 | A block's path with no wait for a tick: running, reproducing, and a sync on a majority |
| A checkout, which calls reads | 31.7; 104.4 | 5.2 | Two such paths |
| Starting; deploying; filling, s | 5; 2; 101 | | Not counted. They are not part of the job |

The job never finishes, so the spread between machines is given as load, and not as times of finishing. Of the nine, half used at most 0.9 cores, eight at most 1.3, and the last 5.4.

| Machine | Cores | Busiest thread: runs; waits for a core; sleeps, % | Own code, % of its CPU | Collector | Sending, receiving and TLS | Disk | Sleeping and waking | Compilers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The leading node | 1.29 | 49; 5; 46 | 56 | 31 | 5 | 5 | 3 | 1 |
| The node that reproduces | 1.32 | 40; 4; 56 | 65 | 17 | 6 | 7 | 4 | 2 |
| The two that complete the quorum | 0.89, 0.79 | 41; 4; 55 | 61 | 17 | 8 | 8 | 4 | 3 |
| The three outside the quorum | 0.52, 0.51, 0.47 | 18; 4; 78 | 47 | 34 | 5 | 9 | 2 | 3 |
| The two readers | 1.16, 5.35 | The lanes wait for a core for 5% of the time that they run | 78 | 1 | 18 | 0 | 3 | 0 |

The first two columns are from the kernel's `schedstat` over 15 s. The shares are from async-profiler over the next 15 s, with kernel stacks. The nodes together wrote 125 MB and made 1,900 flushes a second,
of 0.1 ms each, so no thread waited long for the disk. A sleeping voter waits for the next tick, and a sleeping lane for more calls.

**Why the last were last.**

- **One reader did four fifths of the pages.** That is more work, and not a slower machine.
- **An update mostly waits for others.** Its path takes 2.6 ms, and the rest is the tick, which the leader lengthens under load to save CPU.
- **Two seconds had a p99 of over 100 ms,** where 54 of the 60 had under 20. In one the profiler wrote its samples, in all nodes at once. The other was not traced. A build ran on the machine's other four cores.

**What follows.** Nothing is saturated, and little time goes to the network or the disk. The machines are busy with their own code, at 8 times the limit on readers and 4 on voters. So each gets less to do: a cheaper engine and
fuller batches on readers, and less garbage and hashing on voters. The shorter tick that updates need must be paid for from that. The tail that matters is that of faults, which [a bad day](bad-day.md) measures.

## The question for a borrowed machine

The changes against trouble and cost were each measured on five cores or fewer, at a fraction of the peak. Do they hold together at the full peak, and through `bad-day.toml`, and where does the time go then?
One machine of 32 cores is the smallest that runs the whole job, with its logs and profiles.

It could not answer. Its host took 30 to 45% of its cores' time, as `/proc/stat` showed, and no run of the old code was made there for comparison. It was given back after 14 minutes. Three runs at `bd0476ab` gave no wrong page,
and all collapsed in their warm-up, which a quiet machine then did not do. So a starved cold cluster still collapses. Next time, read the stolen time before the first run.

## After the first speed work

These are three runs each of 0.5.0 and `0e0c35ae`, in turn, on a quiet AMD EPYC machine of 32 cores. They had the full rate and cluster, but **a tenth of the data**, and 17 s after a warm-up of 50.
No page was wrong. One run of 0.5.0 missed its rule for the worst second.

| | 0.5.0 | `0e0c35ae` | Target | Limit |
|---|--:|--:|--:|--:|
| CPU for a page, all nodes, µs | 170, 163, 174 | 163, 163, 161, or **0.96** | 0.6 | 37 |
| Readers' cores | 6.8, 6.3, 6.5 | 4.8, 4.7, 4.7 | | 0.8 |
| Voters' cores | 3.9, 4.0, 4.5 | 5.4, 5.5, 5.4 | | 1.4 |
| A page, typical; slowest 1%, ms | 2.0 to 2.3; 9 to 21 | 4.1; 10 to 11 | 15 for the slowest | 0.04 |
| A login | 18 to 28; 39 to 63 | **12.0**; 28 to 30 | 10 for the typical | 2.6 |
| A checkout | 37 to 51; 62 to 97 | 24; 47 to 49 | | 5.2 |
| Memory, GiB | 23 | 19 | | |

| At `0e0c35ae` | Cores | The node's thread | Updates' workers | Log | Collector | Wake-ups a second |
|---|--:|--:|--:|--:|--:|--:|
| The leading node | 1.4 to 1.6 | 0.71 | 0.41 | 0.17 | 0.14 | 6,100 |
| The node that reproduces | 1.6 to 1.7 | 0.68 | 0.55 | 0.17 | 0.14 | 7,700 |
| The two that complete the quorum, each | 0.5 to 0.9 | 0.32 | 0.15 | 0.08 | 0.07 | 4,000 |
| The three outside it, each | 0.3 to 0.4 | 0.11 | 0.07 | 0.02 | 0.06 | 900 |
| The readers, each | 2.3 to 2.4 | 0.26 | Lanes: 2.05 | | 0.03 | 5,000 |

**What stands in the way.**

- **The shorter tick spent the readers' gain.** At `f63c80cb`, which mostly kept the longer tick, the same comparison gave 142, 148 and 165 µs against 181, 178 and 161, or 0.83, with logins of 17, 18 and 12 ms.
  Neither choice meets either target. The shorter tick stays, since both must hold at once, and it shows the cost that has to go.
- **A tick costs too much.** Halving it adds about 1.3 cores on four nodes, mostly in the node's thread and the log, for the same updates. That is work for each group's block, and hand-overs between threads.
  Trimming it gained nothing that these runs can show. Twelve groups on the same nodes would have to share one round, in place of twelve.
- **The engine is at about 0.7,** with a flat profile. [Its entry](engine-instructions.md) says what is left.
- **A rush still collapses the cluster.** One run of `surge.toml` at `82885733` served 17% of its pages during the rush, mostly for lack of connections, and its generator was late. [The cause](full-cores.md) was found later.
  In one run of `writes.toml`, 98% of pages were good where 99% must be. The host took some of the cores' time in both. `flat.toml` passed.

## After lock step

These are three runs each of 0.5.0 and `fb59127c`, in turn, with the same command and a tenth of the data, on an AMD EPYC machine of 32 cores. No page was wrong. In the first pair the host withheld cores, for 1,071 and 84 s in all.
The new build passed the file's rules three times. 0.5.0 missed the rule for the worst second twice, and collapsed in its first warm-up.

| | 0.5.0 | `fb59127c` | Target | Limit |
|---|--:|--:|--:|--:|
| CPU for a page, all nodes, µs | 203, 158, 164 | 150, 121, 116, or **0.74** | 0.6 | 37 |
| Readers' cores | 8.0, 6.0, 6.3 | 4.8, 4.0, 3.8 | | 0.8 |
| Voters' cores | 4.8, 4.0, 4.0 | 4.6, 3.7, 3.5 | | 1.4 |
| A page, typical, ms | 2.8, 1.9, 2.0 | 4.4, 4.1, 4.0 | | 0.04 |
| Its slowest 1% | 26, 7.6, 17 | 17, 12, 11 | 15 | |
| A login, typical | 38, 18, 19 | **14.2, 13.1, 12.5** | 10 | 2.6 |
| A checkout | 74, 36, 39 | 30, 28, 27 | | 5.2 |
| Memory, GiB | 23 | 19 | | |

| In the two quiet runs | Cores | The node's thread | Updates' workers | Collector | Wake-ups a second |
|---|--:|--:|--:|--:|--:|
| The leading node | 1.3 to 1.4 | 0.57 | 0.50 | 0.16 | 4,700 |
| The node that reproduces | 0.8 to 0.9 | 0.27 | 0.36 | 0.09 | 3,800 |
| The two that complete the quorum, each | 0.3 to 0.4 | 0.17 | 0.06 | 0.05 | 1,400 |
| The three outside it, each | 0.2 | 0.07 | 0.06 | 0.02 | 700 |
| The readers, each | 1.9 to 2.0 | 0.20 | Lanes: 1.67 | 0.05 | 5,100 |

**What stands in the way.**

- **The target is 6.1 cores, and 7.3 to 7.6 are used.** [Every idea left for the readers](readers-cost.md) would save about a sixth of theirs, or 0.7 cores. The rest would have to come from the leading node.
- **A round takes 7 ms,** so [a shorter tick](lock-step.md) brings no login to 10 ms. Logging a block while it is reproduced would, but a new leader could then commit a block that nobody has reproduced.
- **Compilers are the cause of most bad seconds that remain,** [in faults](overlapping-faults.md) and [on new clusters](full-cores.md). Voters still rehearse nothing.
- **On real machines a page costs 191 µs.** [The run at a quarter of ten times the peak](large-run.md#the-second-machines) has that table. The full data was not run on one machine with this build.

## At the release of 0.6.0

These are three runs each of 0.5.0 and `2bb4c8fa`, in turn, with the same command and a tenth of the data. The last two columns are one pair with the full data, at `501c272d`, on another machine of the kind.
No page was wrong. A star marks a void run. The first three runs, in which the host withheld cores, missed the file's rules, and the others passed.

| | 0.5.0 | `2bb4c8fa` | Limit | Full data: 0.5.0 | `501c272d` |
|---|--:|--:|--:|--:|--:|
| Core-seconds that the host withheld | 308, 221, 1 | 360, 1, 1 | | 6 | 26 |
| CPU for a page, all nodes, µs | 211\*, 182, 152 | 154\*, **115, 125** | 37 | 195 | **161** |
| Readers' cores | 8.5, 7.6, 5.9 | 5.4, 3.8, 4.1 | 0.8 | 7.1 | 4.4 |
| Voters' cores | 4.7, 3.8, 3.7 | 4.4, 3.4, 3.8 | 1.4 | 5.2 | 5.7 |
| A page, typical, ms | 5.1, 3.2, 1.9 | 5.8, 4.1, 4.1 | 0.04 | 2.1 | 4.2 |
| Its slowest 1% | 270, 24, 7.5 | 77, 12, 13 | | 9.0 | 14 |
| A login, typical | 59, 50, 18 | 41, 13, 13 | 2.6 | 20 | 14 |
| A checkout | 105, 92, 37 | 81, 27, 28 | 5.2 | 39 | 29 |
| Memory, GiB | 23, 22, 23 | 18, 18, 19 | | 65 | 61 |

- **The ratio is 0.76 to 0.82,** by the quiet runs. The medians give 0.69, but the host took more from 0.5.0.
- **The gain is the readers', and pages paid for it in time.** Their median doubled, and their p99 rose by half or more. Voters cost what they did, and answer a login 5 ms sooner.
- **With the full data, voters cost more than readers,** and over half as much again as with a tenth. No profile was taken of that.

## Before the speed work for 0.7.0

This is one run of `4a2f3526` with the full data, on 12 groups of 7 with TLS. Its nine nodes and its generator had 24 cores of one AMD EPYC, and builds ran on the other eight. The host withheld under 2 core-seconds in each span.
It played the peak for 60 s, then the mix of `writes.toml` for 70 s, and then the peak again, in which the leading node was killed. **Its pages were not checked,** since the machine ran out of memory during the check and the kernel ended the generator.
Cores are from the kernel's `schedstat` over 20 s, or 10 s after the kill. Shares are from async-profiler, over the next 18 s or the same 10 s, so the collector's share varies with its cycles.

| | The calm peak | `writes.toml` | Limit |
|---|--:|--:|--:|
| Pages; updates a second | 63,000; 6,000 | 32,000; 27,000 asked for | |
| CPU for a page, all nodes, µs | 151 | | 37 |
| Readers' cores | 3.5 | 3.7 | 0.8 at the peak |
| Voters' cores | 6.0 | 14.2 | 1.4 at the peak, and 6.5 |
| Of those, the collector's | 2.0 | 6.2 | 0 |
| Voters' garbage, MB a second | 830 | 2,600 | |
| A page, typical; slowest 1%, ms | 4.2; 9 to 21 | 4 to 21; 35 to 680 | 0.04 |
| An update's slowest 1%, ms | 37 to 56 | 150 to 2,200 | 5.2 |
| Calls that failed | None | 283,000, nearly all `overloaded`, in 11 spans of 5 s out of 15 | |

The limits are counted as in the first section. At the peak:

| Machine | Cores | Its node's thread: runs; waits for a core, % | Protocols, % of its CPU | Service code | The tree and its hashes | Collector | Sending and receiving | Disk and checkpoints | Sleeping and waking |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The leading node | 1.85 | 63; 1 | 41 | 7 | 16 | 10 | 11 | 5 | 7 |
| The node that reproduces | 1.37 | 31; 1 | 30 | 10 | 22 | 12 | 8 | 6 | 10 |
| The two that complete the quorum | 0.65, 0.64 | 19; 1 | 17 | 0 | 16 | 35 | 9 | 14 | 4 |
| The three outside the quorum | 0.61, 0.50, 0.37 | 10; 1 | 16 | 0 | 19 | 30 | 9 | 15 | 5 |
| The two readers | 1.77, 1.75 | 23; 1 | 12 | 51, with the store | | 1 | 24 | 1 | 9 |

Under `writes.toml`, every voter took 1.5 to 2.7 cores. The collector had 39% of that, the tree and its hashes 21%, and the protocols 17%. Threads waited for a core about as long as they ran. All seven voters ran updates,
where two do in a calm cluster, so leads or reproduction had spread, and lock step was lost.

That spread had also warmed every voter, so the kill that followed failed no call, and compilers took only 5% of the voters' CPU. A cold successor was measured apart, in one run of the load of `short-freeze-moves-leads-to-cold-node` on six cores:

| % of a core | Before the freeze | 1 to 3 s after | 4 to 6 s after | 10 to 14 s after |
|---|--:|--:|--:|--:|
| The successor's thread and workers | 55 | 91 to 108 | 65 to 76 | 58 to 79 |
| Its compilers | 0 to 6 | 73 to 104 | 31 to 94 | 5 to 35 |
| The next reproducer's compilers | 1 to 5 | 25 to 44 | 7 to 11 | 1 to 3 |
| The reader's compilers | 0 to 1 | 20 to 56 | 1 to 3 | 2 to 11 |
| All six cores, % busy | 41 to 72 | 87 to 89 | 49 to 61 | 53 to 69 |

All 12 leads moved at once, and began to move back 8 s later, one every half second. On these cores, which are quicker than the tester's, no call failed.

**What follows.** Nothing waits for the disk or the network. The largest cost is the collector's, which is paid on all seven voters for garbage that the tree and the encoders make. The next is the leading node's own work for each update.
When cores run short, spreading leads makes every voter compile and run a leader's code, which costs more than it relieves.

[What the work gained, and what is left](speed-0.7.0.md).
