# Checking the promises on real processes

The simulator runs the protocols, but not the sockets, signals, files or JVM around them, and a turn there takes no time.
All three bugs below lay in that gap.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who judges? | The simulator's checker, `history`. It treats the logs as a proposed order, which must explain every answer | A search for an order needs no logs, but its cost grows quickly with unknown outcomes, and a run has thousands. It was not built |
| Which load? | One of the drill's own, with a key prefix for each run | The simulator's is tied to its timeline, and needs empty cells. A cluster on real machines is drilled many times |
| Which client? | Bare HTTP, one attempt for each record | The Java client retries, which would have hidden the first two bugs |
| How to crash inside something? | Slow it down, watch for a sign from outside (`checkpoint-unfinished`, a status warning), and kill | Crash points would put test code in the product. The price: a deployment and a chain are hit by timing alone |

A node cuts links, fails its disk or moves its clock only if it was started with `--allow-faults`, so no admin key can do that to a
cluster in service. `--link-delay-ms` likewise stands in for a network on one machine.

## Bugs found

| What the drill saw | Cause | Fix, and test |
|---|---|---|
| 32 of 1,107 calls in a rolling restart ended in a reset | A stopping node left as soon as it owed no reply, while clients were reusing idle connections | It serves until they go quiet (52457a7). `HttpServerTest` |
| Then 3 of 2,892 were `unavailable` | A restarted node gave an update 500 ms to find its service, though it was only loading the code | The update waits until its deadline (4d6506c). `RegressionTest` |
| Restarted nodes replied over 1 s after the deadline | Replay was bounded in steps, and before the JIT had run one turn took up to 368 ms of CPU | A bound of 15 ms as well (a920918). The longest turn fell to 155 ms. `ReplayTest` |

The drill had one of its own. It cut the logs at the last stamp that every node had shown, so a node that never returned
made 500 later updates look lost (91a9954). Apart from that and the planted bugs, no run found a wrong answer or a loss.

## Does it bite?

| Planted bug | Scenario | Result of one run |
|---|---|---|
| A disk that looks whole is trusted | `old-disk-while-down` | Caught: 315 acknowledged updates lost |
| Reads may be four times too stale | `cut-off` | Caught: 18 stale reads |
| A reply is not held for other groups' seals | `split-groups` | **Missed.** Probably because the clocks on one machine agree too well to reorder anything |

## Figures

One 32-core machine, shared with other work, at a load average of 40 to 90. The load is `probe` at 200 calls a second.
An outage runs from just before the signal until the reply to an update that was sent after it.

| Updates resumed after | 2 groups of 5, 12 times each: least, median, most | 3 groups of 3, twice |
|---|---|---|
| `kill -9` of the leader | 104, 250, 689 ms | 122, 160 ms |
| A freeze of the leader | 326, 419, 489 ms | 384, 406 ms |

Those 24 faults began 30 terms, handovers back to the preferred replica included. With no fault and 1,000 calls a second
on 3 groups of 3, five terms began in the first 12 s, while the JVMs were cold and the load average was about 200, and
none in the rest of the minute.

## Claims on a hot key

A chained update that keeps losing claims its rows. Two promises pull at that claim: none starves, and a dead group stops
no other group's writers.

| The claim lasts | Outcome |
|---|---|
| Until the update ends | A dead group blocked the key |
| 200 ms | An update with slower reads starved |
| While the groups that its reads need are answering | Seed 2703: a local update with a deadline of 1 s waited 0.9 s, and ended in `outcome_unknown` |
| The same, but a local update waits only as long as its own deadline can afford | The rule now. Writers in a hurry can still beat a slow chain: where the two promises collide, P8 wins |

A group counts as silent when its seals, or its answers to this node, have stopped for `hold_ms`. Seals alone miss a
group that sends but cannot hear. Answers alone miss a dead group behind a call that has moved. The price is that an
update with a moved call yields to any silent group, since its leader cannot tell which ones that call needs.

Nor can a leader tell what a reader waits for, and it took any read that had been there for 60 ms to need the silent group. With
80 ms to the reader, updates that never left their own group starved. Never assuming so would let a doomed update block the key until the
reader gave its read back, and asking the reader needs a new message. So while any group is silent, a claimant's reads run on its leader.
With that change alone, seed 24047631 passes on 0.2.0.

Two more ways to starve turned up. An update that read its key only after its call claimed nothing, because each new
try forgot the last one's reads. And with slow chains alternating with plain writes on one key, chains noticed their
conflicts a whole try late, and ended in `conflict`. So a try is now also checked against what the lost one read, and a
claim lasts to the end of the block that its update gets into.

## The soak

[The tables below](#the-first-releases-checks) have the hour of Quillmarket. Before it came 19 minutes of `drill --random`, with
302,179 calls. Random faults restart every node so often (the longest life was 124 s) that a slow leak could not show. So a
second cluster, from `dev --heap-mb 256` with the default limits, took the same load beside it with no fault.

Both ran `ccfec29`. Every node was sampled about every 2 s: its heap, garbage included, from its status, and the rest from
`/proc` and the sizes of the files in `data/`. Each cell is the median and the most, over all nodes.

| | Minutes | Heap, MiB | Resident, MiB | Disk, MiB | Descriptors |
|---|---|---|---|---|---|
| Random faults | 1 to 3 | 88, 214 | 210, 377 | 1, 27 | 113, 193 |
| | 7 to 9 | 100, 226 | 285, 391 | 18, 25 | 99, 189 |
| | 12 to 14 | 92, 214 | 279, 402 | 18, 29 | 95, 185 |
| | 16 to 18 | 94, 242 | 295, 400 | 18, 32 | 101, 177 |
| No fault | 1 to 3 | 90, 218 | 271, 376 | 2, 3 | 97, 109 |
| | 7 to 9 | 98, 162 | 304, 381 | 7, 8 | 97, 109 |
| | 12 to 14 | 104, 142 | 305, 371 | 12, 13 | 97, 109 |
| | 16 to 18 | 114, 150 | 305, 344 | 15, 17 | 97, 109 |

The step to 18 MiB is the 16 MiB of ballast that the crash scenarios write to a group. With no fault the log grew by about
0.9 MiB a minute, and a disk first shrank after minute 16. That is less than one whole cycle of checkpoints, so it does
not show that the disk or the heap is flat. The log since the checkpoint is in memory, which may explain the heap's rise.

The random run failed, on the rule about deadlines alone. Its 79 late replies came in four bursts, each at a load average
of 54 to 64, and the worst was 2.0 s late. 77 followed three of the `kill-all` scenarios, when nine JVMs start at once,
and 2 followed one node's restart. Those JVMs took about 3 s even to listen, and the calls came in the next 2 s or so.
That points to cold code on a machine with no core to spare, but no profile was taken. Nothing was changed, and the run
was not repeated.

The last check was `drill` with no options at `b245771`, once, at a load average of 15 to 32. All 23 scenarios passed.

`demo --once`, from a fresh clone under `taskset` on two cores, passed twice. It served its first page 26 s after the
build's end at `f2112bf` (load average 48 to 69), and 20 s after it at `c187176` (load average 11).

## Twelve kills in one second

`faults.toml` wants 99% of pages good in every second, and kills twelve nodes at once. What is sent to them is lost until the
generator notices their silence, which takes four times the usual latency and at least 20 ms. We expected a closed socket to
tell it sooner, but a kill costs as many requests as a freeze. The likely cause is that Linux closes a dying process's sockets
only after it has unmapped its memory. Freeing the heap's kind of memory took about 0.2 s a gigabyte in a small test.

| Run | Allowed in a second | Lost | Verdict |
|---|--:|---|---|
| 60,000 on 84 machines, `e03dd7c` | 630 | 1,360 in the whole run | Passed |
| The same, `f1a512e` | 630 | 1,239 at 14 struck nodes, or about 110 ms of each one's traffic. 812 pages missed in one second, and 421 in the next | Failed |
| 2,000 on seven hosts, twice | 21 | About 21. Restarted nodes were also slow, up to a p99 of 569 ms | Failed |
| 2,000 on one machine, twice, with the change below | 21 | 16 and 20 | Passed |
| 2,000 on one machine, twice, without it | 21 | 18 and 18 | Passed |

So at the peak the loss is more than one second allows, and a run passes only if it straddles two evenly.

Each of the generator's threads loses a request of its own before it passes a node over. `c4965df` had them share what they
saw. A review found that this keeps the rules but makes them easier to pass, so `9d7997f` took it back. It had made no difference that these runs show. The runs at `381686e`
and `f1a512e` had it. A client that sends to the node with the fewest requests under way would lose far less, and would be
a still easier test.

### Closing sooner

The guess about unmapping was right. Timed from `kill -9` until a client's socket closed, on an idle machine, three nodes each:

| Design | Resident | Closed after, ms |
|---|--:|---|
| ZGC, as it was | 2.1 GB | 120 to 144 |
| Shenandoah with transparent huge pages; generational; and that with its whole heap committed at the start | 2.1 GB | 192 to 220; 274; 45 to 51 |
| G1 with transparent huge pages, which [pauses too long](collector.md#wrong-guesses) | 1.1 to 1.4 GB | 20 to 29 |
| A spare thread of low priority with its own file table, meant to exit last and so do the unmapping | 0.6 GB, in a small program | About 50, as without it. Under 8 in 6 of 80 tries |
| `MADV_COLLAPSE` on ZGC's heap | 2.1 GB | 38 to 41 |
| The same on all memory that is in use (**kept**) | 2.1 GB | 18 to 20 |

ZGC's heap is shared memory, which Linux gives small pages unless the host is set up otherwise. But a process may ask for its own
to be collapsed, and a gigabyte then unmaps in 0.6 ms, not 72. A second process that shared the address space would also take the
unmapping out of the way. It was not built, since every monitor would count each node twice.

The price is a copy of each page, about 3 s of CPU a gigabyte on these machines, and it saved no CPU that we could measure. In two
runs just after nine heaps had been collapsed at once from outside, the p99 was 170 and 86 ms, against 16 and 23 before. We did not
find out why. A node that does it itself, with rests, still seems to pay a little while its memory grows. New clusters with and without it
ran side by side, once each, for 30 s after 30 s of warm-up:

| | CPU a page, µs | p99, ms | `peak.toml` |
|---|---|---|---|
| 1x3 at 8,000: without, with | 244, 250 | 7.9, 15.8 | Passed; **failed**, with a p99 of 67 ms in one second |
| 3x3 at 10,000: without, with | 525, 517 | 18.3, 19.1 | Both passed |

It now takes one page at a time, and leaves a heap under 128 MiB alone, which spares 84 idle nodes 0.1 cores, and each some 35 MiB. Thread by thread, on 1x3 at
9,000, it took about 22 s of CPU for three heaps of 2 GiB, all within the first 40 s of load or so, and nothing after. In that pair the cluster with it passed
`peak.toml` (p99 13 ms) and the one without failed (46 ms), so the failure above may have been the host's.

It was kept because 300 ms through faults is the line, and 30 ms the goal. A run of both files on 84 machines should decide.

At 8,000 pages a second on one machine, where heaps are only 343 MB, the kills cost 99 requests at `6bc580d`, which failed with 98.86%
good in that second. With the heap alone collapsed they cost 97, and 99.09% passed. [The tables below](#the-first-releases-checks) have the run with
all memory collapsed. The gain should be largest with the 4.8 GB heaps of the 84 machines, where **it has not been run**.

## Still open

- At a load average of 55 and more, most drills broke the two rules about time. Wherever the record was examined, the
  calls had gone to a JVM in its first seconds. The rules were left as they are.
- The hour of `soak.toml` covers only one or two checkpoints of each node, at the default `checkpoint_bytes`.

## The first release's checks

Each run was made once, on one machine with 32 AMD EPYC cores unless it says otherwise. None had a wrong answer or a loss.

| Check | Commit | Size | Result |
|---|---|---|---|
| `simulate --seeds 100000 --from 10300001` | `4674a5e` | 100,000 seeds | None failed. The assumption about clocks excused 17,087 cases |
| `drill`: all 23 scenarios | `4674a5e` | 58,427 calls | Every promise held |
| `drill --cluster`, on nine separate machines | `ab687d2` | 47,121 calls | Every promise held, through power cuts (one machine, a minority, all at once), a two-way and a one-way partition, and wall clocks an hour ahead and behind |
| A separate recorder and model, on 3 groups of 3 | `4674a5e` | 640,844 calls | Every promise held, through kills, freezes, restarts, deployments and rollbacks, with service code that catches refusals |
| Another, on the same layout | `28482a1` | 333,596 calls | Every promise held, with results being reused and outdated. 18 idempotency keys still gave their first answers after 592 s |
| `bench faults.toml` | `4674a5e` | 314,358 pages | Passed. In the worst second 99.16% of pages were good, where 99% must be, and the p99 was never over 116 ms |
| The same at 8,000 pages a second | `28482a1` | 1,258,818 pages | Passed, with 99.35% in the second of the twelve kills |
| `drill --random --seconds 300` | `381686e` | 78 scenarios, 110,481 calls | Every promise held |
| `bench recovery.toml` | `381686e` | 862,582 pages | Passed |
| `bench soak.toml`, on 24 cores | `95693e1` | An hour, 238 faults, 7,559,055 pages | Passed. 465 requests got no response |

The drills play `probe` at 200 calls a second on 4 groups of 3, or 3 on the nine machines. The benchmarks play Quillmarket on 12 groups of 7
at scale 0.1, and 2,000 pages a second unless they say otherwise. [At 60,000](../docs/reference/performance.md), `faults.toml` has passed once and failed once.

Other seeds may fail too: earlier sets found [other brief lapses of P8](simulation.md#the-last-seeds), since mended. None of these
runs asks for a proof: only the test suite does.

### Its recovery

From `recovery.toml` above, unless another run is named. Times are the least, the median and the most.

| What | Measured | Target |
|---|---|---|
| A leader is killed: updates resume | 56, 98, 107 ms, of 5. In the soak, 56, 110, 378 ms, of 23 | 500 ms; the goal is 250 |
| A leader freezes | 335 and 351 ms. In the soak, 314, 329, 406 ms, of 22 | |
| A leader's group hears it 3 s late | In the soak, 808, 874, 988 ms, of 15 | |
| A follower is killed or freezes | No page failed at another node. On seven hosts of 6 cores, at `f90cece`, their worst second's p99 was 21 ms | None fails; 300 ms |
| A planned stop of a leader | Updates resumed in 44, 68, 167 ms. No request failed on those seven hosts, or at the stopped nodes in the soak's 14 stops | None fails |
| An empty replica rejoins 969 MB of state | Ready after 6.5 s, and no page failed elsewhere ([one group of 3](state-transfer.md)) | 30 s |
| `replace` | The new node was ready after 3 s | No downtime |
| Elections in calm groups | None in the soak's hour, or at the peak. One in `faults.toml` at 60,000, and five in `lag.toml`, each after all nodes had restarted. One in `faults.toml` at `4674a5e` | None |

The soak's 18 nodes that were never struck, as the mean of their peaks in each quarter of the hour:

| | First | Second | Third | Last |
|---|--:|--:|--:|--:|
| Descriptors | 131 | 128 | 131 | 130 |
| Resident, MiB | 648 | 502 | 461 | 448 |
| Live heap, MiB | 161 | 167 | 170 | 173 |
| Disk, MiB | 11 | 29 | 41 | 47 |

**The disk was not flat within the hour.** The log grows by about 0.7 MiB a minute until a checkpoint lets it go, and at this rate
that happens about once an hour. Some of these nodes' disks were seen to shrink, and none passed 80 MiB. The heap holds that log,
and the orders, which are kept for good.
