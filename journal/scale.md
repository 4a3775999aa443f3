# From 12 groups to 140

This is the story of the grid, which [hubs and readers](hubs.md) have since replaced.

## The problem

On small virtual machines a batch costs about 25 µs in the node and as much again in the network, so a node can afford
about 5,000 a second. Every node fetched from a replica of every group and forwarded updates straight to every leader.
At 120 groups and the peak's load the simulator counted 12,000 batches a second for the median node, and 25,600 for the
worst.

## Mesh against grid

All figures are from `stillframe simulate scale`, one seed each, with groups of 7 and a 2 ms round trip. The mesh is
still there as `--mesh`, since small clusters use it. The grid came with 864b683 and its parent, and c23a70c. *Held* is
the mean wait for other groups' seals, so an update without the hold takes about its p50 less that.

With 700 reads and 70 updates for each node and second:

| Groups | | Batches/s median | worst | kB/s median | worst | Update p50 | p99 | Held | Read p50 |
|---:|---|---:|---:|---:|---:|---:|---:|---:|---:|
| 12 | mesh | 3,806 | 6,343 | 344 | 798 | 17.8 | 23.2 | 2.0 | 6.0 |
| 48 | mesh | 9,064 | 15,287 | 794 | 1,349 | 17.8 | 23.4 | 2.0 | 6.3 |
| 48 | grid | 2,207 | 3,032 | 755 | 1,289 | 50.5 | 67.9 | 15.9 | 21.6 |
| 120 | mesh | 11,976 | 25,574 | 1,241 | 2,039 | 17.8 | 23.1 | 2.0 | 6.4 |
| 120 | grid | 3,538 | 4,405 | 1,194 | 1,732 | 52.0 | 68.1 | 16.6 | 21.9 |

With 100 reads and 10 updates, before c23a70c. Mesh nodes are not paced at this load:

| Groups | | Batches/s median | worst | kB/s median | worst | Update p50 | p99 | Held | Read p50 |
|---:|---|---:|---:|---:|---:|---:|---:|---:|---:|
| 12 | mesh | 1,490 | 7,400 | 127 | 556 | 9.8 | 12.8 | 1.6 | 3.1 |
| 48 | mesh | 2,027 | 16,023 | 206 | 873 | 10.0 | 12.9 | 1.9 | 3.2 |
| 48 | grid | 1,999 | 3,750 | 242 | 639 | 43.2 | 60.2 | 17.6 | 19.9 |
| 120 | mesh | 2,141 | 31,866 | 284 | 1,437 | 10.2 | 12.9 | 2.0 | 3.2 |
| 120 | grid | 3,226 | 4,874 | 414 | 889 | 44.6 | 61.4 | 18.0 | 20.2 |
| 140 | mesh | 2,142 | 36,552 | 301 | 1,602 | 10.2 | 13.0 | 2.0 | 3.2 |
| 140 | grid | 3,498 | 5,194 | 465 | 995 | 44.2 | 60.9 | 17.9 | 19.8 |

The simulator charges nothing for a batch, so the mesh's latency is one that no such machine could deliver. The grid
was chosen because its worst node stays near the budget at either load. It loses in latency, and at a light load also
for the median node.

## What failed at first

With a tenth of 48 groups' nodes killed and another tenth slowed by 100 ms, in ms:

| | Update p50 | p99 | Read p99 |
|---|---:|---:|---:|
| The other corner when one is slow (200 reads, 20 updates) | 247 | 440 | 113 |
| Also another replica when both are, and a slow leader hands over | 137 | 333 | 34 |
| Also one step aside when both are | 54 | 162 | 34 |

- Two corners seemed enough. But with a fifth of the nodes struck, both are bad for one pair in 25, and a held reply
  waits for the worst of all pairs.
- A seed had a `replicated` read of 153 dependent rows outlast a snapshot window of 400 ms. The first response was
  wrong: c23a70c gave the simulator's grids longer windows and quicker batches. The fault was the system's, since such a
  call was forbidden to move to its rows. Seed 9 missed its deadline for the same reason: it fails just before 5f30b28,
  which let a call with no callees move, and passes with it. Now any call moves. The replica that takes it makes its
  callees pay their rounds, including any that had paid before the move, and for a proof sends back the keys that were
  read. A walk of 5,000 rows fetches fewer than 20 either way, and the simulator's settings are restored.
- A busy node rounds its frames down, and so answered `not_found` just after a deployment. It now looks again at a later
  frame.

## Set aside without being built

- **A mesh with a longer pace.** 119 peers fit the budget at one batch each every 24 ms. A fetch then takes 24 to 48 ms,
  a cold product page needs up to 13 in a row, and hot groups have no shield.
- **Seals as vectors along rows and columns.** A leader would send about 40 messages for each block in place of 119. But
  seals already ride in batches that leave anyway, and the vector would add a step to the hold and a leader to depend on.
- **Caching at corners only.** Every row would cost two steps, also the hottest.

The 16 changed keys that a lookup may pay for are an estimate of the break-even, not a measurement. By the same estimate
the peak's mix at 120 groups stays under it, so there a node still hears a short hash of nearly every changed key. The
bound is on a node's work, whatever the size of the cluster.

## The benchmark

Thirty generators that follow `auth`'s log would have each replica render about 65,000 entries a second, on the thread
that serves reads. `--logs-after` moves that to after the load, at the price of the heap that holds the log meanwhile.

## The run on 840 machines

[The last section](#the-grids-figures) has the figures of the one run, at 789de2d. It played
`tenfold.toml`'s traffic in six phases, so that a miss at the top would still leave figures for lower rates. A script on
each host killed or slowed its own node by the clock, and read its counters and its threads' CPU. The step on 336
machines was not run, and nothing was tuned afterwards.

| At the full rate | Expected | Measured |
|---|---|---|
| Batches/s of the median node, and the worst | 3,538 and 4,405, simulated | 3,564 and 4,581 in the first 25 s |
| Page p50 and p99 | about 110 and 200 to 280 ms, estimated | 155 ms, and 3.5% refused |
| Update p50 | 52 ms, simulated | 254 ms, and 79 ms at half the rate |
| The first limit | `auth`'s leader | that leader for logins, and nearly every node for pages |
| Calls that fail under the strike | none, simulated at a light load | 3.4% of pages and 7% of updates |

The grid kept its bounds: 26 links and about 500 descriptors on a node, and 85 links at worst 25 s into the strike (163 after
the restarts). All 120 groups were healthy within a minute of starting. Corners answered 47% of the rows that were
fetched. Each generator copied 3 GB of logs and checked 2.4 million pages within two minutes.

What the simulator could not show, since its code takes no time:

- **Overload built up, and then eased at the same rate.** At 600,000 the p50 began at 103 ms with a p99 under 300 ms for
  five seconds, rose to 249 ms after 25 s, and was back at 89 ms after 45 s. Two causes fit, and neither was tested.
  Heaps were still growing: 7.5% of an ordinary replica's thread was in `fallocate` for new pages. And shedding may feed
  itself, since a read that is passed on costs two nodes: 105,000 a second were, and CPU for each page went up with the
  load where it had gone down before.
- **The hold grows with the load.** It averaged 37 ms at 300,000, 63 ms at 450,000 and about 125 ms at 600,000, against
  17 ms simulated. It waits for the slowest of 120 groups, and some machines lost half a core or more to their hosts.
- **Retries under the strike** went from 31,000 fetches a second to 1.3 million. They stayed near a million at half the
  rate, and fell only when the struck nodes were healed.

The next run should commit the heap at the start, turn off the passing on of reads for one phase, and take profiles
during the strike.

## The retries under the strike

The simulator had shown none, because its clients kept away from the slowed nodes, and the benchmark's did not: those nodes
say that they are ready. With that mended, 25 groups at 200 reads a node retried 27,927 fetches a second, which is every
fetch of the 18 slowed nodes. Scaled to the real run, that is its million.

A node learns its patience from answers, but it counted only those of the replica that it was still asking. A slowed node
had always moved on by the time that an answer came, so it never learnt. Each retry also went to a replica with another
number, three steps away. Counting every answer (`d22f3c5`) left 34 retries a second.

The passing on of reads did feed itself, on a mesh too: see [overload.md](overload.md).

## The fill

It failed at first. With `--spread 10` it made every step ten times as large, but each `catalog` shard looks
through all the products of a term, so a call ran over its limit of steps. The run was filled with those steps at their
plain size, as `bench` now does.

## The grid's figures

**The target of 600,000 pages a second was missed.** The cluster held a base rate of 450,000 with a p99 of 200 ms. At
600,000 it refused 3.5% of the pages, and a page cost 1.56 times its CPU at 12 groups, where 1.4 is allowed. No answer
was wrong among 71,659,086 pages, no update was lost, and all replicas converged.

![Pages for each core, latencies and batches against the number of groups](scale.svg)

This is one run, at 789de2d, of the peak's mix at scale 1 with `--spread 10` and TLS. It had 840 virtual machines of 2
cores and 8 GiB, and 30 generators of 8 cores. The machines' speeds differ by up to a factor of 2, and their network is
tunnelled through their own cores. Two limits differed from the defaults, (`log_heap_percent` and `idempotency_ms`), and `auth`'s
group took no requests from clients. The step between, on 336 machines, was not run.

The phases followed one another after 60 s of warm-up. Updates are a tenth of the base rate, and the pages that follow
them add 5%. Times are in ms, and a page that is not answered counts as infinitely slow.

| Base rate | s | Pages/s | Not answered | p50 | p99 | Worst second's p99 | Update p99 | CPU a page, and to 12 groups | Batches/s a node |
|---|---:|---:|---:|---:|---:|---:|---:|---|---:|
| *60,000 on 12 groups* | 30 | 63,015 | 0 | 31 | 88 | 106 | 120 | 559 µs | 5,980 |
| 300,000 | 20 | 315,039 | 0 | 63 | 144 | 184 | 175 | 938 µs, 1.68 | 3,660 |
| 450,000 | 25 | 472,496 | 0.004% | 78 | 200 | 248 | 252 | 788 µs, 1.41 | 3,830 |
| 600,000 | 40 | 607,940 | 3.5% | 155 | ∞ | ∞ | 1,376 | 873 µs, 1.56 | 3,600 |
| 600,000, struck | 30 | 606,138 | 3.4% | 159 | ∞ | ∞ | ∞ | 794 µs, 1.42 | 3,680 |
| 300,000, struck | 15 | 315,872 | 0.24% | 83 | 885 | 909 | 3,834 | 991 µs, 1.77 | 3,960 |
| 300,000, recovering | 20 | 315,303 | 0.0003% | 77 | 221 | 260 | 279 | 1,090 µs, 1.95 | 4,020 |

The strike came 5 s into its phase and lasted 40 s. It killed 84 nodes, `auth`'s leader among them, and delayed by
100 ms all that 84 others received from any peer. The killed nodes then restarted on their disks. Batches are the mean
of the nodes that stayed up.

The row for 12 groups is from an earlier commit. It has the same load for each node as 600,000 on 120, and a page costs
more at a lighter load, so only that ratio compares like with like. Pools have since brought 12 groups
down to 398 µs, and a grid has none. Against that figure the ratio is 2.2.

Five generators sent between 1.01% and 1.17% of their requests over 10 ms late. The limit is 1%, so by the benchmark's
own rule the run is void. That lateness is included in the times above.

### The misses

- **Refusals at 600,000** were `overloaded`, and came from 819 nodes, so no one hot spot caused them. The median replica
  thread had 56% of a core, but in mid-phase it was at work or waiting for a core 75% of the time, and a tenth were over
  90%. From 85% a node passed reads on, and kept only 160 ms of them. In the first 25 s a sixth of reads were passed on,
  against 0.7% at 450,000, and a node's traffic rose from 3.9 to 6.7 MB/s.
- **CPU.** An ordinary node's replica thread spent 39% on running reads, 29% on receiving, 9% on sending, 8% on applying
  blocks and 8% on growing its heap. The collector took another quarter as much. A page sent 8.5 kB between nodes over
  the whole run, against 3.0 kB at 12 groups, because rows cross relays.
- **`auth`'s leader** was 98% busy at 15,000 logins a second, and their p99 was 1.6 s. Cutting and applying blocks took
  61% of its thread, which includes 23% for hashing. It lost its leadership around the time of the profile.
- **Under the strike** the median page was back to its former time after 6 s, but the tail was not. Fetches were retried
  about a million times a second. 27% of logins failed at the full rate, and at half of it their p50 was still 1.9 s. No
  profile was taken then. The simulator shows the same retries, all [from the slowed nodes](#the-retries-under-the-strike).
