# Simulation: one order, proposed by the logs

## The problem

P3 says that one order of updates explains every answer, across groups. It has to be checked under every fault, for
100,000 seeds, and the same checker has to serve real processes.

## The checker

| Option | Verdict |
|---|---|
| Search for an order from the clients' history alone | Not built. In a sample of 25,000 seeds, 700,000 of 6.8 million calls ended with an unknown outcome, and each such update widens the search. It also cannot check heights, or that a message is handled once |
| Assert on replicas' private state | Not built. It would not work on real processes, and would share the core's mistakes |
| Take the order from the public logs, and distrust it | Built. Every entry is paired with an attempt that a client made, and a second model of `probe` replays it. It is 4% of a seed's CPU in a profile |

The plain `probe` could not show a missed conflict, a stale range or a chained handler, so it gained a guarded `record`,
ranges, `remove` and `delegate`.

## Planted bugs

A seed that passes says nothing unless a wrong system would have failed it. So a rule gets a planted bug: one edit of a file of
`core`, compiled by itself and loaded in place of the original. The product thus has no switch that makes it wrong. A hunt takes
minutes, so an ordinary build checks only that each edit still applies, and `-Dplanted` hunts.

At `82b76288` all 149 scripted ones were caught. At `6f8bdd46` seeds from 1 caught all 85 others. Of those, 53 failed one of the first 10 seeds, and 73 one of the first 100. These took longest:

| Planted bug | First seed | Rule |
|---|--:|---|
| A word is not confirmed by a majority | 336 | `FRESH_IS_FRESH` |
| A word from before an anchor dates a group | 447 | `STALENESS_LIMIT` |
| A read takes a lack of doubt for order | 746 | `REAL_TIME_ORDER` |
| A word claims a seal that was not heard | 1,286 | `FRESH_IS_FRESH` |
| A replica with no vote counts toward a majority | 3,348 | `COPY_IS_EXACT` |

A seed that fails is no proof that the edit was caught. Seed 1090 failed without any edit, which was [bug 361](bugs/bug-361-resizing-group-cannot-elect.md).
Seed 1252 failed under one only because the notes' operator never deployed again when `drop` told it to. It does so now, if a deployment's outcome is unknown, and unless its
only faults are moves and deployments, so that [bug 360](bugs/bug-360-refused-deployment-halves-another.md) would still show.

## What it found

Eleven protocol bugs, each now with a test: the last in `OutboxTest`, the others as stories in `RegressionTest`. None
lost or repeated an update. Most needed the rule that a calm group must answer: a checker of safety alone would have
passed seven of them.

| Bug | Fix |
|---|---|
| After a restart of everything under a slow wall clock, reads used a frame from before updates that were acknowledged long ago | `26bba9d` |
| A blank replica under a new leader said that a deployed service did not exist | `bb06101` |
| A chained update that waited for a dead group kept its claim on a hot key, and so stopped local updates | `ac20a4c` |
| Full message queues in a ring waited for each other for ever | `ae824bc` |
| Two abandoned reads, far apart, made an idle group look down | `012a7ea` |
| A token from an unheard group with a fast clock named a frame that nobody sealed | `5e4ecf0` |
| Bytes queued for a dead group used up the room for updates of the others | `5e4ecf0` |
| A jump of the cluster clock expired every update under way | `eca6721` |
| A fresh read, relayed by a restarted node, took its frame from another group's lagging clock and missed an update of its own group. One seed in 45,000 showed it | `20b2f03` |
| On a grid, a `replicated` read fetched 150 rows one by one and missed its deadline | `5f30b28` |
| A batch carried the clock of its opening, so a follower could hear from a new leader before it heard the time, and serve a stale frame | `7bb4a60` |

The fix for the relayed read runs a read again if the node's clock is pulled forward by more than a block interval meanwhile. That
was not enough, as the next section shows.

The fix for rings gives up a hard bound: a queue to a group that is alive but blocked can grow by five messages a second
for each channel that feeds it, until the limit on state stops it. A bound that handlers can never pass is what deadlocks.

## The thirteen seeds that failed at `e6bc0b3`

Each was traced with a log of every message. Each cause is a story in `RegressionTest` that fails without its fix.

| Seeds | Cause | Fix |
|---|---|---|
| 1003364 (P4) | After a blackout, a recovering node relayed a read of its own group. The other group had resumed first, from an older stamp, and picked the frame. Its clock had passed the missed update by the time that the rows came, so no pull gave it away | `9ad9a45`: a relay carries the sender's frame. Without one, or for `fresh`, the sender's group commits a block first |
| 1001780, 1002674, 1026780, 1027668, 1029094, 1036003, 1051066, 1074419, 1088349 | On a grid, all ways between two calm groups led through a third, which was newly cut off from one of them, lossy, paused or slow. A relay gives up on a neighbour only after a second, and never on one that answers some pings | `c1eef0e`: when an answer is overdue, the two ends test their direct link and use it |
| 1026762, 1060011 | A chained update within one group waited for the claims of others, whose reads went to a slow group | `7b7d091`: past its patience it waits only for groups that it has read |
| 1045093 | The cluster clock jumped by two minutes during a try, which took its frame out of every window | `7b7d091`: a new try |
| 3465684, found after those fixes | A group moved the clock and fell silent, and a reply was held for 800 ms. Meanwhile a second jump expired its receipt, and the lead went back to the preferred replica | `2f221bb`: silence is judged by the clock of exactly one hold ago, and a replica declines the lead after a leap |

A read that is *sent to* the group that resumed first can still miss such an update. The two groups could not hear each
other and their clocks were apart, which is the design's one assumption.

Set aside for the grid:

- **Giving up on a silent neighbour sooner.** It does nothing for a lossy or a slow one.
- **Sending only the repeated message directly.** Each of a read's rounds would first wait 100 ms.
- **Bypassing a whole group, untested.** One dead replica would take the shield from a hot group, and a cold direct link
  can be worse than the grid. What a bypass costs on hundreds of machines has not been measured.

Two known limits stay, because each is the price of a promise. A writer with a short deadline overrides a claim, or
another group's slowness would fail it (P8). A stuck handler overfills a queue, or a ring of full ones would deadlock.

## What crowds and a count of excuses found

| Seeds | Cause | Fix |
|---|---|---|
| 5050954 at `9889bc2` (P8) | The rounds of a 16-hop `replicated` read outlasted a window of 400 ms. The rerun paid them all again, and lost its frame too. More reruns alone would have ended the same way | `33962c4`: a rerun keeps the rounds that were paid. The read is answered after 521 ms |
| 5058481, 5044274 at `9889bc2` (P3, excused) | A restarted leader set its clock by the first batch that it heard, on a link that lagged by 695 ms in one and jittered by up to 435 ms in the other. Its stamps then preceded updates that another group had released by the clock | `85e5dae`: it needs a prompt answer to its own question, or else uses its wall clock after 300 ms, as far as slow answers allow |
| Found by reading | A stamp is rounded down to its tick and the recorded wall clock was not, so each restart out of hearing lost the remainder: 31 ms in 40 restarts, with ticks of 20 ms | `e423c66` |
| 6048719 at `5c469e9` (P8) | The clock of a group of one gained half the staleness limit between two turns, and the replica refused a read for having lost touch with itself | `4a3e724`: the read waits |

Seeds 6,000,001 to 6,100,000 at `4a3e724` have 18,321 excused cases, none in a seed that leaves the clocks alone. Two failed,
and [the next section](#two-limits-of-p8-that-were-bugs) has them.

Starting a chained update's reads on arrival (`0e79093`) keeps P3. A release by the clock waits for the margin and four
intervals. A first frame trails its clock by at most four, and a paced leader's stamp by less than three. With a clock 99 ms
behind, `RegressionTest` fails if either is made seven. It keeps P6 because the early run is thrown away, and the run that
enters the log uses the block's own state and recorded answers.

## Two limits of P8 that were bugs

Both seeds ended in `outcome_unknown` for an update in calm groups, and both were at first written down as limits. The
checker is unchanged.

**6046064.** An update was committed just after another group fell silent. Its leader was killed after 340 ms of the
hold, and the next began the hold again. Both ran wrong code, so the checker did not count their loss as a change in the
group. `99a374d` fixes it, and the update is answered after 845 ms.

| Option | Verdict |
|---|---|
| Hand on the seals, and judge by their age | Not built. An idle seal is up to 250 ms old and a failover takes as long, so healthy groups would look silent |
| Followers listen for themselves | Not built. Seals go to leaders, so it would multiply them. And this seed's new leader had just restarted, and knew nothing |
| Hand on how long each seal was chased in vain, by way of the followers | Built. The time without a leader does not count, a newer seal ends it, and word older than 800 ms is ignored |
| Inherit all of that time | Not built. A leader that was itself cut off reports every group as silent, and its successor would release by the clock before a group 100 ms away could answer. So half a hold is the most |

**6072935.** On a grid, the relays between two calm groups were cut off from one of them. The callers' nodes were
saturated, so they neither asked for a bypass nor accepted one. `50c5c8e` fixes it.

| Option | Verdict |
|---|---|
| Bypass when saturated, as at other times | Not built. On 840 machines the median update took 254 ms under overload, so most were overdue, and each would open a link |
| The same, within a ration | Not built. Those updates would use the ration up before a real fault came |
| A relay returns messages sooner | Not built. It does nothing for a slow or lossy relay |
| Ping across the grid first, then bypass within a ration | Built. The ping rides in batches that go anyway, and is answered without waiting for a hold. It delays the bypass by one retry |

The cost was measured once with the load of `simulate scale`: 25 groups of 7, 200 reads and 20 updates for each node and
second, and every turn made to take 12 ms, which saturates every node. It has not been measured on real machines.

| | Commit | Batches/s median, worst | kB/s median | Read p99 | Update p99 | Fetches retried | Calls failed |
|---|---|---|---:|---:|---:|---:|---:|
| No fault | `d86f9c8` | 843, 1,251 | 287 | 169 ms | 319 ms | 0 | 0 |
| | `50c5c8e` | 852, 1,314 | 289 | 169 ms | 318 ms | 0 | 0 |
| Struck | `d86f9c8` | 1,013, 1,264 | 377 | 698 ms | 1,451 ms | 4,225 | 420 |
| | `50c5c8e` | 1,101, 1,465 | 369 | 329 ms | 643 ms | 2,653 | 0 |

A turn there costs the same however many batches it sends, so the table shows the added batches but not their price.

**7001746** failed at `d86f9c8`, and passed after those two fixes only because they changed its story. Appends that had
been 2.1 s on their way kept a follower loyal to a leader that had lost power, and the election came after 1,060 ms.
Since `d6f4ffb` an append that names an older commit than one already heard is no sign of life. With only that change,
the same story elects after 250 ms.

## The last seeds

Two further sets of 100,000 seeds each found one lapse of P8, and no wrong answer. The set after them, at `ab687d2`, found none.

| Seed | Cause | Fix |
|---|---|---|
| 8034080 at `381686e` | A leader that could not hear took 857 ms to replace. Its heir needed a follower that lacked state, which asked the deaf node first and waited 200 ms | `f1a512e`: a leader that was just replaced is asked last. The outage is 0.96 s, of the second allowed |
| 9163252 at `9d7997f` | A group's clocks gained 298 ms at once, which set off an election. Every replica was out of touch during it, and refused reads | `ab687d2`: a read waits while a term is new. Pre-vote keeps a cut-off minority from beginning one, so it still refuses at once |

The set from 9,700,001, at `28482a1`, found four more lapses of P8, and no wrong answer.

| Seeds | Cause | Fix |
|---|---|---|
| 9717865, 9757691 | A fetch that was refused as too old left its group marked as in trouble. 1.5 s later another read gave up at its first retry | `78c28b8` |
| 9720387, 9778601 | A keyless update's receipt expires by the cluster clock. That jumped by minutes while the update's leader failed, so the next leader could not tell whether it had run | [Receipts outlive a leap](#receipts-and-a-leap-of-the-clock) |

The set from 10,100,001, at `61048cb`, found one more, with a window of 400 ms. In seed 10136858 a follower whose leader was cut off picked a
frame that had left another group's window. A read runs again only at a later frame, and its own stalled group had none to offer. It now
takes one from the cluster clock (`4674a5e`).

## Receipts and a leap of the clock

A keyless update is named by the stamp at which it expires, and each block forgot the receipts that its own stamp had
passed. That is what makes it safe to forget: a copy in doubt that comes later is visibly too old, and is not run. But a
leap of two minutes made every attempt under way too old at once, whether it had run or not.

| Option | Verdict |
|---|---|
| Run an expired copy that has no receipt | Not built. It may run twice |
| Keep the lead where it is after a leap | Was built (`2f221bb`), and is now removed. It cannot keep a leader from failing |
| Expire by the group's running time, as keys do | Not built. The sender does not know another group's running time, so it cannot name the attempt by it |
| Keep each receipt for a running time after its commit | Not built. It needs a second row for every update. And one that never ran has no receipt, so it would still look expired |
| A second clock in the block's header | Not built. It needs a new format of headers, and so of checkpoints and proofs |
| Suspend expiry after a leap | Built |

A block that is stamped over 500 ms after the last opens with `Item.Grace`. That stores a row with the stamp before the leap,
and for 8 s of running time (the longest deadline and the slack) attempts expire by that stamp and not the block's. One
number, `BlockRun.expiredUpTo`, decides what a block forgets, what a leader forgets, and which copy is too old. It never
falls, so nothing runs twice. Each leap has its own row: with one row whose time each leap renewed, a run of leaps would keep
receipts for ever. A log without the item has no such row, and replays as it ran.

What is left: a sender that has not heard the new clock 8 s after the leap, and so has been cut off from the group for
that long, names attempts that have already expired. They run once, but a change of leader just then still ends in
`outcome_unknown`.

Wrong guesses:

- **That a leap also cuts short the ten minutes of an idempotency key.** Keys age by running time, to which one block adds at
  most 500 ms. So a leap costs a key half a second at most, and nothing was changed. `RegressionTest` now holds that.
- **That a leap and a failover are enough to lose a committed update's receipt.** The first version of that story passed
  without the fix. A block forgets at its end, so a copy that reaches the new leader's first block still finds the receipt.

## Wrong outcomes in 100,000 seeds at `b6c3262`

Ten of the failing seeds concerned what the log holds. They had three causes.

- **A message took over the trial of another** (21003172, 21007495, 21008744, 21024839, 21080490, 21083078, 21085468,
  21092052). An inbox kept its trial when another message became the next, and logged that trial's refusal, or read at its
  frame from before the message was sent. One bug thus broke two rules. All eight pass with "Never give a message the trial
  of another" alone, which seed 1020 had led to. The other holders of a trial keep it for one call, or drop it with its message.
- **An old disk led alone** (21006554). A group went from three replicas to one, and then to five. Its first replica came
  back on a disk from before all that. A peer that lagged told it of the epoch in which it had the only vote, 0.2 ms before
  another told it of the newest. In between it elected itself and joined, and then it replaced committed blocks. We had
  thought that this took an old cluster file too. Waiting a while for news would only have made it rarer. So with one or two
  votes, an election that counts a restarted replica needs answers from all the replicas with no vote, and each answer brings its
  sender's epoch. The price: a restart in the middle of such a change waits for those replicas to run. If the epoch has no
  other replica to ask, a disk that last knew several voters has forgotten settling the epoch before, and counts as blank.
  A disk that is itself from a time of one replica, beside a file as old, still cannot tell.
- **The checker paired two calls wrongly** (21052960). They were equal, had no key and were both left in doubt. The first read
  first and committed last. Pairing by block gave its reads to the second call, which had not been sent when that frame was
  cut. The system had kept every promise. Equal calls are now paired by the frame that they read, and a test shows that a
  call which really reads too early is still caught.

## Half-done deployments at `798790a3`

- **A read waited for a jar that never came** (23022584). A node loads code only from its own state, and a deployment had
  left its new group out. A read there of an upgraded group waited out its deadline, and was never offered to another node,
  because every group was answering. A missing jar now counts as trouble: the read is offered after 100 ms, a peer hands it
  back, and if nobody can run it the refusal says to deploy again. Fetching the jar would also serve that group's updates
  when no reader answers. We left that out, since every waiting read would hold a copy.
- **The simulated operator did not do as it was told** (23036313, 23083715). A move began between a deployment's two rounds,
  so only some groups took the release. Every later move between them was rightly refused with "deploy again first", and
  the operator, which was emptying a group, asked for ever. It now deploys again, but only on those words and if the two
  groups really differ. We had suspected the quicker elections, which had no part in any of the three.

## Wrong guesses

- **That a new leader must either listen for a whole hold or trust the clocks at every failover.** Only a group that was
  already late needs the shorter wait.
- **That simulated nodes were idle, since code takes no time.** All of them believed that they were saturated. The
  simulator reads each node's clock after its turn, and that began a stretch of "work" which lasted until the next. So
  the lead was never handed back, and a grid was always paced. It came to light when the bypass, which a saturated node
  then declined, did nothing. Since `05c6a0f` seeds run unsaturated nodes, and none covers the shedding of reads.
- **That 1003364 was a hole in a restarted group's own frames.** That group never picked the frame.

- **That drifting and jumping wall clocks would test the hold.** They hardly do. Every batch carries its sender's clock,
  so cluster clocks stay within a link's latency of each other. With the hold removed, 1 seed in 1,500 failed. With only
  its wait for the margin removed, none did. A fault that lets one group's clocks gain 20 to 200 ms while it is heard
  late or not at all (`ecd0116`) brought those to 3 in 51 and 3 in 257.
- **That a small heap would force state transfer.** The log's tail was still longer than a whole run. It is now also
  bounded by `checkpoint_bytes`, and 25,000 seeds make 16,341 transfers.
- **That looking changes nothing.** The trace asked for `status()`, which can start loading an application, so a traced
  seed took another course. The test that compares trace hashes caught it.
- **That a calm group never says `overloaded`.** With queues of three it rightly does. Allowing that whenever enough
  messages had been sent in the last second was wrong too, since one handler that waits for a dead group keeps a queue
  full for longer. The rule now counts that one queue in the logs.
- **That an update counts as one of its own sub-reads.** The model was off by one, not the core.

## Traffic before the grid

`simulate scale` just after `aa75e4d`, when every node talked to every other directly: groups of 7, and 100 reads and 10
updates a second for each node, over one simulated second. Batches and bytes are what a node sends in a second.

| Groups | Nodes | Batches, median | Batches, worst | Bytes, median | Bytes, worst | Update p50 | Update p99 |
|---|---|---|---|---|---|---|---|
| 12 | 84 | 1,492 | 7,536 | 129,122 | 564,636 | 6.8 ms | 9.7 ms |
| 48 | 336 | 2,032 | 16,401 | 208,257 | 900,457 | 7.0 ms | 9.9 ms |
| 120 | 840 | 2,139 | 33,567 | 285,851 | 1,486,260 | 7.1 ms | 9.9 ms |
| 140 | 980 | 2,143 | 38,476 | 301,981 | 1,651,938 | 7.2 ms | 9.9 ms |

The worst node's batches grow by about 240 a second for each group. A leader tells every other leader of each seal, 200
times a second.

## One seed in 100,000

At a470a979, seeds 24,000,001 to 24,100,000 had one failure: 24047631, `CALM_GROUPS_SERVE`. An update that reads its own group, on a
hot key, ended in `conflict` at its deadline, while links between groups were cut and clocks jumped about ten times a second. Nothing
was wrong or lost, but P8 says that it should have been served. The leader had taken a slow reader for one that awaits a silent
group: see [claims on a hot key](fault-checks.md#claims-on-a-hot-key).

## Three seeds with too many proofs

Seeds 41020905, 41171299 and 41231125 failed `CALM_GROUPS_SERVE` at d0d92e7d with "too many proofs under way". In each, a burst of reads
had 11 to 25 proofs open on the reader, which held 129 to 224 KiB where a heap of 4 MiB allows 128. So the excess was refused at once, as
P11 asks. The checker excuses such a refusal only on a slowed node, and was left as strict.

## Partial partitions

A group whose replicas heard each other only in part once owed nothing. Now it owes its service if its faulty links are wholly cut, in one or
both directions, and a majority in working order all hear each other. The calls must succeed at each replica that is linked with the
leader, since the others are a cut-off minority. Proofs must, if it is also linked with a majority that follows the leader. A first version asked those of all.
Two of 400 such clusters failed that, and only by proofs, whose signatures a node gathers over its own links. A leader with no majority excuses nobody. `PartialPartitions` works that out in every run,
and a quarter of the seeds add a second cluster for it, so that no seed's first story changed.

Nothing is asked where a replica's links inside its group are slow or lossy, or of a call to a node outside the group that has lost a link to it.

## Cost

At `ecd0116` a seed cost about 75 ms of CPU, JIT and GC included: 25,000 took 253 s on ten cores of a busy AMD EPYC
virtual machine. With the larger shapes of the grid it is 110 ms: seeds 100,001 to 120,000 took 398 s, and all passed.
They had 1,857 excused cases, none in a seed that left the clocks alone.

The aim was 50 ms. The profile is flat, with half of it in the replicas' own turns and a tenth in following their logs,
so only shorter runs would have reached it. Loaded applications are shared by all replicas and seeds on a thread.
