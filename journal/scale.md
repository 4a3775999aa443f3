# From 12 groups to 140

First comes the collapse of 0.2.0 on 120 groups. The rest is the story of the grid, which [hubs and readers](hubs.md) have since replaced.

## Work that takes time in the simulator

0.2.0 held its simulated load on 120 groups, and collapsed on real machines within 8 s. Simulated code took no time, so no fallback
could cost more than it saved.

| Option | |
|---|---|
| Charge the real time that the code takes | A seed would no longer replay, and one JVM's warm code says nothing of 840 cold ones |
| A price for each turn | It existed, but a turn that fetches a thousand rows cost as much as an empty one |
| **A price for each thing that a node counts** | Chosen. `core` needs no hooks, and new work gets a price in one line |

A batch has the 25 µs that was measured on small virtual machines, and a page about the 100 µs of a reader of 0.2.0. The other prices are
estimates: 1.5 ms for each end of a new link, 2 µs for each end of a fetched row, and cold code that is eight times slower. Only a
reader or two are simulated, each with a real one's reads. So voters see a small part of what 32 readers would ask of them.

**Links were the surprise.** Counting the first message on each new link showed it:

| Simulated | New links | From voters' fetches | Effect |
|---|--:|--:|---|
| A strike on 64 groups of 5, first 2 s | 8,700 | 8,100 | Voters then followed groups for 4 s |
| Cold code on 120 groups of 3, first 2 s | 39,500 | 38,400 | Voters' threads were 95% busy, no update was answered in time, and calls still failed 7 s later |

A voter that runs a page in a reader's stead needs a link to each group that the page touches. Each voter had a budget of time for such
pages, but its first few pages open all the links, and all voters do that at once. `LinkBudget` lets one open eight a second.
With it the same cold start opened 11,800 links in those 2 s, voters' threads were 46% busy, 87% of updates were good from its second second, and all
calls from its sixth. It has a price: the pages that voters had begun to serve in the third second were now refused until the reader was
back. The two runs are one seed each, and other changes lie between them.

**The strike** on 120 groups of 5, with two readers, had every call good again from its third second, and opened 1,000 links. **The start of that run's load broke the
line**, before any fault: it steps to 3,000 updates a second at once, and each of the two readers relays 60 groups. Their threads were full for two
seconds, in the second of which 70% of reads were good. The likely cause is the short blocks that last until a crowd is noticed. A least interval that grows with
the groups has not been tried.

**A page on 120 groups** makes the same 89 calls as on 12. In `bench stages --scale 0.02` it took 76 µs with `--spread 10`, against 60, in one noisy
run of each, and the first under a profiler. Most of the difference was in lookups, over ten times the tables, and in calls. Its heights were 3% of it,
and their names are now made once.

A starting node also drew a new stranger every 50 ms to ask for the time, for as long as its start lasted. It now does so only for the first
300 ms, and then every 2 s. A simulated start is over by then, so that gain was not measured.

## 840 voters and 32 readers

One run of `tenfold-steps.toml` at 5fc3e8ee, with seven voters on each four-core machine, on slow and uneven hosts. It did not collapse,
and none of 51 million pages was wrong. At the top step it served 590,000 a second and refused 6%. After the strike almost no
page was good for 9 s, and 22 s passed before the share was back over 85%. The counters cover the whole run, so what follows
dates things by the logs and infers the rest.

| Seen | Cause | Change |
|---|---|---|
| Dips in seconds 27, 54, 65, 99 and 105 | Each is at a change of leader. In `g62` the lead went back to a slow preferred replica about every 35 s, and twice left it again within 3 s. `auth`'s did the same during the strike | A replica that was too slow as the leader declines for 10 minutes, not 30 s |
| 571,000 replies released by the clock, 2.5 million fallbacks refused | A group that is over `hold_ms` late is in doubt with all others. The stable frame moved on without it, so each page that touched it ran, fetched from it and waited | Readers keep to the last whole frame for 1.5 s (`Refuge`) |
| Relays sent 2% of the feed's bytes. There were 37,000 moves, and every reader had a link to every voter that was killed | A feed was overdue when it trailed the *quickest* group, so a slow group always had a rival on trial | A feed is compared with its own group's word |
| 15% of a reader's own thread went to judging waiting reads | Each exception in a word scanned the touched groups | One lookup. Not timed |

We had suspected the 3,511 feeds that lost track of their group. All were over 100 s before the load.

In `simulate overload --groups 19 --replicas 5 --readers 2 --cause strike`, with two seeds, these changes together took the strike's first second from
96% of reads good to 100%, and their p99 from 189 ms to 1.5. Updates were as before. With one group's own links slowed by 40 ms,
a reader took two feeds of it 67% of the time. Comparing with that group's *seal* left 45%, since its leader tells the hub
before its followers know. Its *word* left under 10%.

**Not cured:** a group that stays over `hold_ms` late for longer than 1.5 s still costs every page that touches it, since no frame is
then known to be in order. `auth` probably did, for 9 s: pages began to return just after its last change of leader. Waiting on for
a group that is late but advancing would keep the pages, and was not built because it gives up the bound on every other group's
updates. Never handing back under load was set aside too: a rolling restart would leave the leaders on a few hosts.

## The second run, and a quarter of the size

| Run | Top step: pages a second | Within 300 ms | p50, ms | µs a page | After the strike |
|---|--:|--:|--:|--:|---|
| 30 groups, 8 readers, base 150,000 (400ea9a5) | 157,000 | All but a few | 9 | 310 | Whole after 6 s |
| 120 groups (5fc3e8ee) | 590,000 | 80% | 122 | 440 | Almost no good page for 9 s |
| 120 groups, with the changes above (80882e44) | 603,000 | 70% | 108 | 453 | Almost none for 7 s |

So the changes showed no clear gain, though the two runs had different machines. Both were void for late generators. `auth` still failed
23% of its logins, so the limit of three unreproduced blocks was not the cure that we had guessed.

In the second run the voters' own threads ran for 87 cores and *waited* for 111, on machines that were 56% busy: seven JVMs and a tunnel
wake together at each tick. The optimising compiler took another 30 cores, four minutes after the start. There were 67 elections, 19 of
them in groups that nobody struck, and staleness had a p99 of 1 s even at half the rate. Our reading is that some leader of the 120 is nearly
always late, and every reply waits for it. Untried: a higher priority for the replica's thread than for the compilers, more cores for
`auth`'s group, and leaders placed by how quick their hosts are.

## The grid's problem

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
