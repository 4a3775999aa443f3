# Pools: fewer nodes run the pages

Pools have been replaced by readers, each with [a store of every row](store.md) and [one engine](engine.md).

## The problem

At the peak a page cost 588 µs and its p99 was 102 ms ([pacing.md](pacing.md)). Each of 84 nodes ran 750 pages a second
and exchanged a batch with 11 peers in every turn, so a page paid for 7.3 batches, and a longer pace bought fewer batches
only with latency. The product of the two is fixed by the number of pairs that talk.

A first experiment showed what the work alone costs. Twelve single replicas, which are the same mesh with seven times the
traffic for each pair, served 31,000 pages a second at 276 µs and 1.7 batches a page.

## Options

| Option | Batches in a round, for 84 nodes | Verdict |
|---|---|---|
| Every node runs its own reads | 924 | The old design |
| One or two siblings in each group run the group's reads | 384, with two | Not built. Siblings are in different sites, and their links carry nothing else of a read's |
| A few of the replicas with one number run those replicas' reads | 294 with two in each pool, 532 with four | **Kept.** A runner already exchanges a batch with each member for rows, so reads and answers ride for nothing |
| Reuse whole results, such as a seller's profile | No change | Not built then: a hit is six to eight cache misses on cold objects, which we estimated to save 6 µs a page. [Built later](result-reuse.md), as bytes |

## Measured

12 groups of 7 on two-core virtual machines, scale 1, 63,000 pages a second, every page checked. Settings were changed
under load every 9 s, and each row is the median of 6 s. `b0a8629` has the switches, and `0e27daa` removed them. Each block
of rows is one draw of machines. **The same setting differed by up to 5 cores and 10 ms within a run**, as the JVMs warmed
and the neighbours came and went, so only large differences mean anything.

| Setting | Cores | p50, ms | p99, ms |
|---|--:|--:|--:|
| *Pools alone.* Turns of 1 ms, rounds of 3 ms, runners up to 55% (three times) | 28.1, 22.8, 24.8 | 20, 19, 20 | 52, 44, 45 |
| Rounds of 2 ms | 24.7 | 18 | 40 |
| Turns of 0.5 ms | 24.0 | 17 | 40 |
| Both | 26.0 | 15 | 37 |
| Runners up to 40% | 23.6 | 17 | 36 |
| Runners up to 70% | 22.6 | 22 | 54 |
| Blocks every 20 ms, not 10 | 20.8 | 20 | 44 |
| *The same machines.* Turns of 0.5 ms, rounds of 2 ms, 45% (twice) | 29.1, 25.7 | 16, 14 | 44, 36 |
| The compiler and the collector at nice 19 (twice) | 29.0, 25.2 | 16, 14 | 40, 34 |
| A round waits for all its answers | 27.7 | 16 | 44 |
| No pace at all | 29.6 | 12 | 35 |
| *With [copies and foresight](round-trips.md).* Turns of 1 ms, rounds of 3 ms (once warm, twice) | 26.0, 23.8 | 16, 16 | 38, 34 |
| Turns of 0.5 ms (**kept**) | 25.2 | 14 | 28 |
| Rounds of 4 ms | 22.9 | 16 | 32 |
| Turns of 0.5 ms, rounds of 2 ms | 26.3 | 12 | 28 |

Every setting lies on one line: about a core for each 2 to 3 ms of p99. None met both 400 µs (25.2 cores) and 30 ms for
longer than a few seconds.

Whole runs of 120 s, each commit on its own draw of machines:

| Commit | Runners up to | ZGC's [proactive collections](collector.md#collections-that-nobody-needed) | CPU a page | p99 |
|---|--:|---|--:|--:|
| `ae4a42d`, a new cluster | 52% | On | 398 µs | 32.0 ms |
| `381686e`, a new cluster | 45% | Off | 425 µs | 31.4 ms |
| `381686e`, warm | 45% | Off | 398 µs | 29.2 ms |

45% was chosen because in a sweep the p99 had been 26 ms while runners were near 40%, and about 31 once they reached their limit,
whatever the rate. These runs do not show that it paid: on a new cluster it cost 7% more for 0.6 ms. There the p99 stays over 30
for the first 35 s, which looks like the compiler's time. The older commit was not run warm.

## Where the rest goes

A profile of all 84 processes at the peak. It is flat, and most of its hot spots are waits for memory, which takes 160 to
200 ns here.

| Share | Work |
|--:|---|
| 27% | Running calls. A third of that is two cache misses for each row in the row cache |
| 14% | Encrypting and sending |
| 18% | Receiving, decrypting and parsing, HTTP included |
| 8% | Finding rows for other nodes |
| 12% | Applying, cutting and syncing blocks |
| 5% | Sleeping and waking |
| 4% | JSON |
| 7% | The collector and the compiler |

The tail is not in that table. The machines' network tunnel took 36 cores beside the nodes' 24, on the same two cores
each, and a page passes through a dozen of those machines.

## What failed

- **Falling back to running a read at home melted the cluster.** On one crowded machine, slow runners timed out, every
  node began to run pages in cold code, and the machine never caught up: a p50 of 5 s, for over a minute. A node now
  measures how long it waits for a core. While it is starved it calls in no new runner, lengthens its pace, and waits
  for its runner as long as the deadline allows. The number of runners follows CPU used, not time spent.
- **A dead runner was tried again every second.** `faults.toml` showed a p99 of 134 ms for as long as it stayed down. It
  now comes back only on its own word, and after a restart only after 10 s of its own reads. Large pools keep a second
  runner warm.
- **Runners refused reads that stayed inside a healthy group**, in three ways, which breaks P8. The simulator found them
  once it had crowds of reads and slow processors (`4a1dc4b`, `0d6e321`).
- **Sending every update straight to its leader** looked free at the peak. At `writes.toml`'s 27,000 a second, `auth`'s
  leader took a packet for each of its updates, fell behind, and was sent each again: 41% of updates were good. With its
  followers gathering them, fewer second copies and early refusals (`d695101`), 95% were. The first run's leader had also
  moved to a machine that was losing a fifth of its time, so not all of that gain is the change's.

## Wrong guesses

- **The collector.** On twelve single replicas the nodes' threads took 5.3 cores under ZGC, 5.6 under Shenandoah, 4.7
  under G1 and 4.6 under the serial collector, and the last two paused for 6 ms or more several times a second.
- **Huge pages.** A pointer chase took as long with them as without. The host maps the guest in small ones.
- **Keeping code in the first compiler's light tier until the second is free** (`Tier3DelayOn=0`) did not shorten a
  crowded machine's warm-up, and neither did a low priority for the second.
- **Lag would need a design of its own.** With pools a lagging node is only one more member that sends its reads away.
  What it lacked was a frame to vouch for, and one shared barrier four times a second gives it that. With three followers
  of every group behind, refusals fell from 30% to 0.003%.
