# Ten times the peak, on shared nodes

## The questions that one machine cannot answer

On a quiet 32-core machine, 12 groups of 7 serve 60,000 pages a second in 10 to 12 cores, over loopback and with a tenth of the data. A quarter of the
tenfold load, with its generators and six readers of all the data, needs more cores and memory than that machine has. And 120 groups on it, while it was busy, only showed
what starved nodes do: 50 terms in three minutes, and a crash on an era with no timekeepers.

1. **A quarter of the size** (30 groups of 7 and 150,000 pages a second, on 90 of the 370 cores): which thread or machine fills first on a real network, and what does the strike cost?
   The smallest cluster for that is one set of seven voters' machines, six readers and eight generators.
2. **The brief's own peak on separate machines**, with `faults.toml`, `readers.toml` and `surge.toml`. It also gives the CPU for a page that 120 groups are compared with. It needs no more machines.
3. **The whole size**, once a quarter passes: does anything grow with the number of groups?
   A quarter held its load with 21 nodes, so the whole run has four times its machines: 28 for voters and 25 for readers, which is 368 cores, and 32 generators. Only that size has 15,000
   logins a second in one shard, 60,000 updates a second in every reader, and hubs.
4. **`surge.toml` again**, with leads passed on and with leads spread, in turn on the machines of question 2. It had failed there while one machine led every group, which one large machine hides.
5. **Which loop makes `surge.toml` collapse?** Three are suspected: leaders that run their updates' reads themselves, leads that move, and blocks that all six followers are asked to reproduce.
   Each is switched off in turn, on the machines of question 2, with a profile and each group's figures for every second. Fewer machines cannot hold groups of 7 apart, or carry twice the peak.
6. **Does the whole size hold once heaps grow slowly?** In its bad seconds, 25 to 65, each voters' machine took 60 to 190 MB of new memory a second, which is what made `surge.toml` collapse.
   A quarter of the size never showed those seconds, so this needs the machines of question 3.

### For 0.6.0

One machine shows that 12 groups serve the peak in about 10 cores. It cannot hold 30 groups with their readers and generators, and the simulator, which can, knows nothing of CPU.

7. **Does a quarter of the size give a valid run that passes?** Since the runs below, calls share connections, updates' reads stay on readers, readers rehearse, and sections follow the shared nodes.
   If it does not pass, which thread, tunnel or generator fills first? The smallest cluster is seven machines for three sets of voters, eight readers and ten generators, all of which but the voters have four cores.
   The first try was void, since some hosts withheld half of their cores. So the second starts a few machines more, keeps the steadiest, and has 13 readers.
8. **Does the whole size?** It is tried only once a quarter passes and is valid.
9. **Does a quarter pass now that a slowed node gives up its leads, and is it valid when each generator has half the load?** That takes seven machines for voters, 13 readers and 20 generators.
   A thread that only sleeps runs on every core of every machine, to tell the machines' lateness from the programs'. If the run is void, the steadiest of the same machines look for the largest run that is valid and passes.
10. **Does the strike cost less if nodes keep their leads while they compile?** Two runs for question 9 showed healthy nodes shedding leads onto cold ones, which needs several sets of nodes on machines that the strike fills.
    Old and new code run on the same machines. Readers get six cores, since four left them no room, and there are half as many generators with twice the cores, so that fewer can meet a noisy host.
11. **Does a quarter pass, and is it valid, after the last check's fixes?** Those keep readers' waiting reads in compiled code, and keep shared nodes from running pages beside sound readers. The machines are as for question 10.
    If it does not, a smaller load on the steadiest of them looks for the largest valid run that passes.

### For 0.7.0

12. **What breaks next at the whole size?** No release since 0.5.0 has run there. Only that size has 120 groups' bulletins, twelve hubs, 15,000 logins a second in one shard and 60,000 updates a second in every reader.
    So this run does not wait for a valid quarter, and late generators do not spoil it. The smallest cluster is four times that of question 11: 28 machines for voters, 44 readers and 40 generators, with eight cores each.
13. **Is any answer over 2 s stale there?** Earlier reports gave 2.1 and 2.3 s, which were only upper bounds. Each generator now writes down when each of its updates was acknowledged, and the heights of every page that
    may be over 0.5 s stale. Joined, those give the true figure. It needs no more machines.
14. **Does the cluster's clock keep pace now, and do the leaders get room?** Bug 3700 showed only among 44 readers on starved hosts, and probes cost that much only among 120 groups. Successors have also been made warm since,
    which no smaller cluster tries on twelve sets at once. The machines are as for question 12, with less time before the load.

## The runs

Each ran once. Voters' machines had 6 cores and readers' 8, with a round trip of 2 to 3 ms. Their hosts withheld up to 3.6 of a machine's cores, so compare rows with care.

| Run | Build | Result | What it led to |
|---|---|---|---|
| A quarter on 7 nodes, scale 1 | `6b950abb` | The fill reached 16% in a minute, with 30 terms in each group | [Timeouts that follow lateness](failover.md) |
| The same at scale 0.1 | `6b950abb` | One node crashed at its start, and the rest collapsed at about 100,000 pages a second | The changes below |
| The peak on 12 groups, scale 0.1 | `6b950abb` | 167 µs a page, and a p99 of 99 ms. Void | |
| A quarter on 21 nodes, scale 0.3 | `46bcb431` | 157,000 pages a second, with a p99 of 31 to 65 ms at one generator. **Unchecked:** `auth`'s log had left its replicas' heaps before it was copied, so the model lacked 2,668 blocks and called most pages wrong | `--logs-after` follows that one log during the load |
| `faults.toml` and `readers.toml` at 60,000, scale 0.1 | `46bcb431` | Both pass, at 171 and 180 µs. No call failed in the first | |
| All seven voters' machines lose power at 60,000 | `46bcb431` | Pages were good again after 16 s. No acknowledged update was lost, and none of 3.5 million pages was wrong | |
| The whole size | `395e7238` | The fill stalled at 91%, with followers five minutes behind. A refactoring had dropped one line, so each turn queued the same job again | `46eb2df0` |
| **The whole size** | `46eb2df0`, less the ten minutes of commits before it | [The manual](#on-120-groups) had the figures | No lead goes back while the cluster is jammed |
| The whole size, on other machines and with 40 generators | That change, and the two that lost | 573,000 and 595,000 pages a second in the two phases, at 299 and 256 µs, with medians of 79 and 184 ms. None of 70 million was wrong. Void | |
| The whole size, with 32 generators | `1a7631d1` | 627,000 and 594,000 pages a second, at 242 and 257 µs. Before the strike, 97.5% of product pages were good, with a p99 of 553 ms. After it, 11% were in the worst second, and 95% again after 9 s. None of 73 million was wrong. Void at five generators | The answer to question 6 is no. The hosts withheld 33 of the nodes' cores, and many readers' tunnels were over 90% busy, so it was not repeated |

In the run with 40 generators, the tunnel that carries a reader's traffic took 0.93 of its one core on average, against 0.78 before. That alone may explain its medians, so it says little about the changes.
More and smaller readers would avoid that limit.

## A quarter of the size, with 0.6.0

### The first machines

Both runs were of `21e6305e` at scale 1, with 30 groups on 21 nodes, 8 readers, and 150,000 pages a second. No page was wrong, of 18.2 and 5.7 million. The machines were held for 17 minutes.

| `tenfold.toml` | Product pages good | Pages' p50, p99, ms | Logins' p50, ms | Cores |
|---|--:|--:|--:|--:|
| Before the strike | 98.2% | 19, 573 | 98 | 29.0 |
| After it | 91.8% | 31, failed | 311 | 27.8 |

**It fails, and is void,** since four generators sent late. Nothing collapsed.

- **The hosts withheld cores.** The machine of `auth`'s leader lost 2.6 of its 6 cores on average, that of its reproducer 2.9, and two generators about half of theirs. A generator on a quiet machine saw a p99 of 73 to 133 ms.
- **The readers were too few.** Each served 19,600 pages a second in 2.0 cores, and its tunnel and kernel took one more of its four. Its lanes waited for a core as long as they ran. With one reader killed and one slowed, the rest refused 8%.
- **Cold readers refused half of the ramp's pages** for 40 s, from 1,400 a second each.
- **A slowed node kept the leads that it had just inherited,** for all 40 s.

**A wrong guess.** An idle machine lost little time when it spun, so the second run kept every core spinning at the lowest priority, for 20 s at a time. The spinners took the nodes' time all the same, the cluster
served almost nothing meanwhile, and the worst machine still lost one or two cores. It needed about 14 s to recover.

### The second machines

These runs were of `378d7c71`, with 13 readers. Of 40 machines, the 30 that lost least time in a probe of 15 s were kept, and held for 14 minutes. No page was wrong, of 18.7 and 9.4 million.

| `tenfold.toml` | Product pages good | Pages' p50, p99, ms | Logins' p50, ms | Cores |
|---|--:|--:|--:|--:|
| Before the strike | 99.85% | 13, 143 | 79 | 30.1 |
| After it, with five of 34 nodes killed and four slowed | 96.5% | 16, failed | 140 | 34.2 |

**It breaks one rule, and is void,** since seven generators sent from 1.2 to 16% of their requests late. So the whole size was not run.

- **The rule:** after the strike, 85% of the pages with a new token were good, where 95% must be. The slowed node again kept `auth`'s lead (bug 2820, which was [fixed afterwards](health.md)). There were 35 bad seconds, where three are the aim.
- **The machines are a limit.** The second run had no strike, and two threads in each generator in place of four. Beside six generators ran a thread that only slept, at the highest priority. It was over 10 ms late for 0, 0, 0.3, 0.4, 2.7 and 2.9% of the time,
  where a valid run allows 1%. The worst two machines had been among the steadiest in the probe, so choosing does not last.
- **The generators need more room too.** Those six sent 0.3, 1.0, 3.5, 33, 47 and 50% late, so fewer threads are worse. Each took 1.5 cores for 16,500 calls a second, and its tunnel 0.6. Give each half of that load.
- **A page cost 191 µs,** and readers took two thirds of it. Four times that would be 120 cores, where 95 is the aim. A reader with 12,000 pages a second took 1.7 cores, and its four lanes woke 5,300 times a second.
  They waited for a core longer than they ran, though a third of the machine was idle. That was not traced.
- **The ramp** still refused up to a quarter of its pages, for 40 s.

### The second large run

These runs had 30 groups on 21 nodes, scale 1 and the default limits but for `log_heap_percent = 20`. Each was on a new cluster, and every one is listed. None of their 103 million pages was wrong.
Runs 1 and 2 were of `c2651907` on one set of machines, held for 19 minutes. Runs 3 and 4 were on another, held for 17, and their nodes kept their leads while they compiled.
Runs 5 and 6 were of `fb24b89a` on a third, held for 16. All took about 185 core-hours.

| Run | Pages a second | Cores of the voters', readers' and generators' machines | Before the strike: product pages good; p50 and p99 in ms; µs a page | Bad seconds after it | Generators that sent late |
|--:|--:|---|---|--:|---|
| 1 | 150,000 | 7 × 6, 13 × 4, 20 × 4 | 96.4%; 22, refused; 220 | 43 | 5 |
| 2 | 150,000 | 7 × 6, 18 × 4, 15 × 4 | 98.5%; 12, refused; 242 | 17 | 11 |
| 3 | 150,000 | 7 × 8, 12 × 6 and 2 × 8, 10 × 8 | 99.98%; 6, 117; 237 | 6 | 4 |
| 4 | 120,000 | 5 × 6 and 2 × 8, 7 × 6 and 7 × 8, 8 × 8 | 99.99%; 7, 66; 228 | 34 | None, so it is valid |
| 5 | 150,000 | 7 × 8, 8 × 6 and 5 × 8, 8 × 8 and 2 × 6 | 99.93%; 8, 114; 199 | 6 | 2 |
| 6 | 120,000 | 7 × 8, 6 × 6 and 7 × 8, 6 × 8 and 4 × 6 | 99.64%; 12, 203; 219 | 4 | 3 |

- **Four cores are too few for a reader here.** Its lanes ran for 1.4 cores and waited for 2.0, while the tunnel took 0.6, the kernel 0.7, and 0.8 were idle. These kernels start with `sched_vcpu_pack=15`, which by its name
  keeps threads on few cores. That was not tested, and the setting was left alone. With six cores no page of the ramp's first 20 s was refused, where run 1 refused half.
- **A generator needs eight cores, with each of its six threads tied to one.** It then sent 0.01 to 0.8% late in run 4, though its host withheld up to 1.4 cores. With four cores, such a host made it 5 to 18%. In run 2, where
  every other generator was tied, those on quiet hosts sent 0.7 to 1.4% late, against 1.3 to 1.6%.
- **The machines are a limit.** In run 1 a thread that only slept was over 10 ms late for 0.8 to 2.3% of the time on four generators' machines, and those four were void. A probe of 20 s beforehand had found nothing wrong with them.
  In run 3 the hosts withheld 2.3 to 3.1 cores from three voters' machines, and its one broken rule was that only 96.3% of the pages with a new token were in time before the strike.
- **Shed leads prolonged the strike.** In run 2 the successors' compilers filled their machines. That saturated the two healthy leading nodes beside them, which shed a lead a second onto cold nodes, 12 in all, until every
  machine was compiling. The worst second, with 2.5% good, came five seconds after the strike. A saturated node now waits for its own compilers to rest, for up to 30 s.
  No lead was shed in the 30 s after the next two strikes, whose worst seconds were 98% and 52% good. **That is no clean comparison,** since the machines or the load changed too. Old and new never ran on the same machines.
- **Run 4 failed 35 s after its strike.** The threads of one voters' machine, which led groups of two sets, then got 2.3 of its six cores between them, as if its host were full. Its leads fell to a cold node on a machine that lacked
  two cores, just before the killed nodes returned and copied their states. A starved node is not demoted, since its stalls excuse its trips, and it keeps its last lead. It now also keeps the others for 30 s, because starved compilers look busy (bug 3250).
- **Run 5 broke no rule, but is void.** Two generators sent 2% late, and their hosts withheld 2.6 cores each. Run 6 put other machines in their place, and then three more lost 1.8 to 3.6 cores, while three readers lost over four.
  It also had one second with 93.5% of pages good, where 95% must be. Which host is full changes within minutes, so no more runs were made. **No run both passed and was valid.**
- **A page costs 200 to 240 µs here,** so four times this load would take 125 cores or more, where 95 is the aim. A reader with 8,000 to 11,000 pages a second is too thinly loaded to gather them.

**The whole size was not run,** since no quarter both passed and was valid.

## The whole size, with 0.7.0

`tenfold.toml` ran at 600,000 pages a second on 120 groups of 7, with `--spread 10`, scale 1 and TLS. The 84 shared nodes had 720 MB of heap for each replica, and were on 28 machines. The 44 readers and 40 generators had a machine each.
All machines had eight cores of AMD EPYC, and a round trip took 2 ms or more. The limits were the defaults, except for `log_heap_percent = 20`, which the check needs. Every node's metrics were scraped each 5 s, and nine machines ran a profiler.

### The first run

It was of `4a2f3526` with the fix of [bug 3602](bugs/bug-3602-silence-of-many-groups-feeds-itself.md), before the rest of this release's work on speed. The machines were held for 12 minutes, or 185 core-hours. The cluster was ready in 22 s, and filled in 58.

| Phase of 60 s | Pages; updates a second | Product pages good | Pages' p50, p99, ms | Updates' p99, ms | Cores of all nodes | Stalest page, ms |
|---|--:|--:|--:|--:|--:|--:|
| No fault | 630,000; 60,000 | 98.3% | 12, 367 | 473 | 134 | about 1,500 |
| 14 of 128 nodes killed, and 14 slowed | 625,000; 59,600 | 92.2% | 14, 885 | 1,663 | 148 | 1,963 |

**None of 75.3 million pages was wrong, no node crashed, and nothing collapsed. The run fails its rules, and is void,** since 20 generators sent over 1% late. One of them, whose host withheld four of its eight cores,
made two thirds of the first phase's bad pages. Each of the others found 99.3 to 99.4% of its product pages good.

| Before the strike | Measured | Limit | How the limit was counted |
|---|--:|--:|---|
| CPU for a page, all nodes, µs | 213 | 37 | As [on one machine](where-the-time-goes.md), with no cost for tunnels |
| Of that, readers; voters | 141; 72 | 13; 24 | The same. Each reader also applies every update, which is 17 of its µs |
| A page: typical; slowest 1%, ms | 12; 367, or about 65 at a generator on a quiet host | 2 | One round trip |
| A page after the caller's own update | 46; 590 | 2 | The same |
| A login | 105; 424 | 10 | A block's path of 2.6 ms, and four round trips: to a reader, to the leader, to the reproducer and to a majority |
| A checkout, which calls reads | 170; 827 | 20 | Two such paths |

The job never finishes, so the spread between machines is given as load. The figures are cores, before the strike.

| Machines | Busy, of 8: half; 90%; the last | All together: the program; tunnels; idle; stolen | The busiest threads | Sent, MB a second |
|---|--:|--:|---|--:|
| 28 of voters | 2.9; 3.7; 4.0 | 45; 10; 141; 7 | A leading node's own thread ran 60 to 78% of the time, and waited for a core 3 to 9%. Half of all nodes' ran under 18% | 565 |
| 44 of readers | 3.8; 4.3; 4.9 | 89; 27; 172; 17 | The lanes ran 62 and waited 20. A reader's own thread ran 46%, and its tunnel 62% | 4,183 |
| 40 of generators | 3.6; 3.9; 4.0 | 79; 28; 146; 31 | Their threads ran 75 and waited 36 | 259 |

| Share of a node's CPU, % | Own code | Sending, receiving and TLS | Collector | Disk | Sleeping and waking | Compilers |
|---|--:|--:|--:|--:|--:|--:|
| Two leading nodes, which are hubs too | 68 to 70 | 15 | 8 to 9 | 3 | 3 | 2 to 3 |
| A reproducer | 63 | 8 | 14 | 7 | 5 | 3 |
| A follower of `auth` | 58 | 5 | 28 | 7 | 2 | 1 |
| Two readers, of which one relays | 70 to 73 | 16 to 18 | 3 to 4 | 1 to 2 | 5 | 2 |

The voters' machines waited for their disks for 2 cores in all. The leader of `auth` was not among the profiled nodes. These are the cores that each machine's host withheld, over the 120 s:

| Machines | Stolen cores |
|---|---|
| Voters' | 0.6 0.1 0.4 0.2 0.2 0.4 0.0 0.2 0.0 0.1 0.1 0.1 0.5 0.3 0.2 0.5 0.3 0.4 0.2 0.1 0.0 0.2 0.4 0.4 0.2 0.1 0.4 0.0 |
| Readers' | 0.3 0.1 0.1 0.3 0.6 0.0 0.1 0.1 0.2 0.5 0.1 1.5 0.1 0.3 0.0 0.2 0.1 0.5 0.2 0.4 0.1 0.4 0.1 0.1 0.0 0.2 0.0 0.3 0.1 0.1 0.3 0.3 0.3 3.7 0.3 0.1 0.6 0.0 0.2 0.1 0.1 0.3 0.4 0.1 |
| Generators' | 1.0 0.8 1.7 2.4 3.2 1.4 0.7 0.3 0.2 0.2 0.7 0.5 0.2 0.8 0.7 0.0 0.2 0.0 0.5 0.1 0.4 0.1 1.1 1.0 0.2 0.6 0.4 0.1 1.3 0.3 0.3 1.8 0.3 1.5 0.3 0.2 1.3 0.9 1.1 0.1 |

**Why the last were last.**

- **Updates wait for the tick, and the tick for twelve threads.** The machines were half idle, but the leading nodes' threads were so busy that the tick stayed at its longest, 40 ms. With 12 groups on one machine, the same thread serves as many
  updates at a tick of 10 ms or less. See [what grows](#what-grows-with-the-groups).
- **One cold leader spoils every page,** since most pages touch every set. The strike cost 13 s in which under 95% of pages were good, and 7% in the worst. A node that inherited ten leads took 11 s to catch up, while its compilers
  took up to 1.3 cores. Another set's leads went to a slowed node, after 4 s to the next, and at once to a third.
- **The same happened with no fault.** At second 20, two leading nodes passed 16 leads to cold ones, and two seconds had 76 and 82% of pages good.
- **The timekeepers were changed 6 s into the strike,** to replace the one that was killed, and a slowed one was chosen again. That second had the most failures.
- **The cluster's clock ran 1% fast,** and once leapt, which was [bug 3700](bugs/bug-3700-stalled-reader-puts-clocks-ahead.md).

**No answer was over 2 s stale.** Joining all generators' records gave the first acknowledgement of each of 512,000 blocks. The stalest page was sent 1,963 ms after that of an update which it missed, and the next eleven 1,954 to 1,960 ms after.
Those came from many generators, just under the 1,980 ms at which a reader refuses a frame, which also shows that their clocks agreed. The report itself said 1,950. It was thought that dating updates by their stamps can only overstate,
but while the stamps ran fast it understated some pages' staleness by 300 ms. The reports of 0.5.0 cannot be judged any more.

### The second run

It was of `c723645b`, with bug 3700 fixed, the changes in the next section, and most of this release's other work on speed. The machines were new, and were held for 11 minutes, or 171 core-hours. They were slower than the first:
tunnels took 14% more CPU for the same bytes, and a reader's lanes cost the same as before where its tunnel did. So the two runs compare only roughly, and no gain here belongs to one change.

| Phase of 60 s | Pages; updates a second | Product pages good | With a new token | Pages' p50, p99, ms | A login's | Cores of all nodes | Stalest page, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| No fault | 630,000; 60,000 | 99.8% | 97.1% | 16, 194 | 94, 266 | 150 | about 1,000 |
| 14 of 128 nodes killed, and 14 slowed | 630,000; 60,000 | 98.5% | 86.4% | 18, 510 | 158, 420 | 155 | 1,239 |

**None of 75.6 million pages was wrong, and no node crashed. The run is void,** since 18 generators sent over 1% late, **and breaks three rules,** where the first broke thirteen. Pages with a new token must be 99% and 95% good, and one second
before the strike had 94.7% of pages good, where 95% must be. The stalest page of the warm-up was 1,535 ms old.

| | First run | Second run |
|---|--:|--:|
| The cluster's clock gained, in 180 s of load | 1,760 ms | Nothing that a tick of 40 ms could show |
| Leading nodes' own threads, least; median; most busy, % | 56; 70; 77 | 52; 58; 79 |
| Replicas' turns, % of two such threads | 41 | 27 |
| The tick, ms | 40 | 40 |
| µs a page, of voters; of readers | 72; 141 | 67; 171 |
| Elections in the 120 s | 76 | 31 |
| Seconds after the strike with under 95% of pages good; the worst | 13; 7% | 9; 80% |
| Calls that failed after the strike | 327,000 | 25,000 |

The leader of `auth` gave 68% of its CPU to its own code, 13% to sockets and 12% to the collector. Its reproducer gave 57, 5 and 25%.

| Machines | Stolen cores |
|---|---|
| Voters' | 0.1 0.1 0.0 0.6 0.1 0.0 0.9 0.7 1.6 0.2 0.1 0.6 0.2 0.1 0.2 0.2 0.8 0.6 0.4 3.1 0.0 0.0 0.0 0.2 0.1 0.5 0.3 0.9 |
| Readers' | 2.9 0.1 0.6 0.2 0.1 0.1 0.4 0.2 0.4 0.3 0.1 0.2 0.1 0.1 0.1 0.2 0.1 0.4 0.4 0.6 0.7 0.4 0.4 0.2 0.3 0.1 0.7 0.1 1.0 0.2 0.1 0.6 0.5 0.2 0.3 0.4 1.2 0.2 1.2 0.5 1.4 0.2 0.3 0.1 |
| Generators' | 0.3 0.2 0.3 2.0 0.6 0.2 0.4 0.4 2.0 0.3 0.3 0.8 2.7 0.6 1.2 1.2 2.1 0.5 0.2 0.1 0.1 0.8 0.4 0.5 0.2 2.4 1.4 0.8 1.2 2.5 0.9 0.4 0.6 0.1 2.0 1.9 0.5 0.7 0.8 0.2 |

**What stands in the way.**

- **A page with a new token waits for the latest of twelve leading nodes** (bug 3701). Its p99 was 537 ms with no fault, where other pages' was 170. Which node was late each time was not traced.
- **A slowed leader kept its leads for 9 s** (bug 3702), and those were the strike's bad seconds. Its thread was the busiest of all. The slowed followers were found in about a second.
- **The tick never leaves 40 ms** (bug 3703). The busiest leading node sets it for all, and it steps back only under 52%. Sockets are now over a third of such a thread.
- **No successor was made warm** (bug 3704), since a leader lends no lead while the tick is at its longest. The first leads were lent 2 s after the load had ended.
- **A new cluster's start is rough** (bug 3705). Before the load there were 346 elections for 120 groups and eight eras, and readers began a group's feed anew 997 times. It was ready after 30 s all the same.

The generators' records of each request were too large to fetch, so neither run has the report's table of what each fault cost.

### What grows with the groups

A leading node had as many updates as in a cluster of 12 groups, and a quarter of the blocks, yet its thread was busier. Its profile was flat, with 44% in replicas' turns. So the causes of those turns were counted
in the simulator, with 120 groups of three on 36 nodes, a tick of 40 ms, and eight messages for each block.

| Leaders' turns a second | Before | After |
|---|--:|--:|
| For a probe of a link, or its echo | 16,600 | 0 |
| In all | 34,800 | 19,300 |
| For each block | 11.6 | 6.4 |

- **Probes.** Each leader probes every leader that it sends messages to, once a second, so the probes grow with the square of the groups. Each probe and each echo cost a whole turn, with its chores. They now cost none.
  Nor does a message that came through a hub, unless it would have had one anyway. One probe for each pair of processes would send fewer, but the ways belong to each replica.
- **Going through all groups.** `Chase` did so in each turn, with a search of a list for each group, which took 2.8% of the thread. Encoding the table took 3.5%, a third of it in cache misses on one object for each row.
  Each new anchor copied a map of all groups, for 0.8%. All three now use arrays. In the second run they took 2.2, 1.5 and 0.1% of threads that were a third less busy.

These were seen, and left:

| What | Measured | Why it stays |
|---|---|---|
| Each replica of a node has its own table of seals | Merging and reading them takes about 6% of a leading node's thread | A table also holds the evidence that its own group has lost blocks |
| A leading node sends to 44 readers and 11 leaders in each round | 17% of its thread is in TLS and writes, and 11% in reads and `epoll` | Fewer, larger readers would help, but here a reader's tunnel fills at about 24,000 pages a second |
| Feeds leave their relays 300 to 400 times a second | 1,400 to 2,200 subscriptions at replicas, where 120 would do | With five of the ten relays dead there were 3,500, and readers' threads were no busier |
| Every reader applies every update | 0.24 cores on each | It is the design's limit, at about three times these updates |

## The first collapse

A shared node's one thread was 80% busy at 3,000 updates a second, on a machine that was half idle. Its cost is for each block and replica, not for each update. Once it was full, four loops kept it so.

| Loop | Seen | Change |
|---|---|---|
| The thread itself | 30 groups on a node | At most 12 by default, and [a tick that follows the load](load-and-tick.md) |
| A late feed had readers fetch from the same busy replicas | 300,000 rows and 124,000 repeats a second | A reader waits for its feed, and fetches 200 rows a second in its place. Going round the replicas again is rationed |
| Every slow read was offered to another node | Up to 1,700 a second from one reader | 200 a second |
| Each turn went through all that waited | 70% of a reader's thread | Frames, submissions and held lookups are no longer all gone through in each turn |

They were tried together on machines. By itself, the ration takes `LateFeedTest`'s reader from 8,000 fetched rows to under 831.

## What limits the whole size

- **Cold leaders.** From second 25 to second 65 of the load, leaders' threads ran 55% of the time and waited for a core 40%, while compilers took 12 cores. Feeds were over 1 s late, and about a fifth of
  the pages waited for a frame. The first three measured seconds still show that.
- **`auth`.** Most pages touch it, so its group's lateness is everybody's. The last two seconds were bad as leads of its set went back to a node that had started 11 s before.
- **A reader's own thread** ran half of the time, and over half of that was the feed. It would be full at about twice the updates.
- **Idempotency keys.** `auth` needs about 260 MB for them in three minutes, and gets only its equal share of a shared heap. The run raised `idempotency_heap_percent` to 80.

The reports give a staleness of up to 2.1 and 2.3 s, where the limit is 2. Generators date each other's updates by their stamps, not their replies, and updates took over 1 s then. So these runs neither show a breach nor rule one out.

## What lost

Both commits are in the history, each with its revert.

| Commit | Result |
|---|---|
| "Let a reader's feed go before its lanes", by four steps of `nice` | The thread still waited 0.16 to 0.27 cores, against 0.15 to 0.22 |
| "Lead a set's groups from three of its nodes" | Voters took 57 cores, against 49 on other machines. In `surge.toml`'s last phase, 53% of product pages were good, against 47% in turn |

## `surge.toml`

It collapsed in its last phase. [The cause](bugs/bug-970-surge-collapses.md) was none of the three suspects, but the first touch of new heap pages.

## On 120 groups

These were the manual's figures up to 0.5.0. `tenfold.toml` ran at a base of 600,000 on a new cluster, with `--spread 10`, scale 1 and TLS. The 840 replicas were on 84 shared nodes, three on each of 28 machines with 6 cores, and had 560 MB
of heap each. The 25 readers had 8 cores each, which makes 368 in all. The limits were the defaults, except for `log_heap_percent = 20`, which the check needs,
and `idempotency_heap_percent = 80`, for 15,000 logins a second in one shard.

| Phase of 60 s | Pages answered a second | Product pages within 300 ms | Pages' p50, p99, ms | Updates' p99, ms | µs of CPU a page |
|---|--:|--:|--:|--:|--:|
| No fault | 626,000 | 97.2% | 17, 533 | 664 | 217, in 136 cores |
| A tenth of the nodes killed, and a tenth slowed | 624,000 | 96.3% | 19, 713 | 7% of logins failed | 212 |

None of 75 million pages was wrong. The run fails the file's rules, and is void because generators sent up to 5% of their requests late. Its first three seconds were bad, since the leaders' code was still being
compiled. After the strike, 44% of pages were good in the worst second, and their p99 was under 300 ms again after 9 s. A run with the heap's present, slower growth had a p99 of 553 ms at 242 µs before the strike, and 11% of pages were good in its worst second.

## Simulated figures

These are from before [rounds began ahead of the tick](rounds-before-the-tick.md). In 48 groups, that took the p99 of a read with a new token from 41 ms to 5.

```sh
./stillframe simulate scale --readers 0.166 --reads 100 --updates 200
```

Groups of seven each get the same load, and one in six has a reader. A read walks ten shards. Round trips take 1 ms,
syncs up to 2 ms, and code no time, so this says nothing of CPU. Times are the p50 and p99 in ms. No call failed.
`--strike` kills a tenth of the nodes, and slows another tenth by 100 ms.

| Groups | Readers | Batches/s a group | kB/s a group | Busiest node's batches/s | Update | Update with reads | Read | Read with a new token |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 | 2 | 2,675 | 739 | 6,784 | 13, 18 | 23, 38 | 0.8, 1.3 | 3.0, 13 |
| 120 | 20 | 2,297 | 1,315 | 10,395 | 19, 30 | 43, 72 | 0.8, 1.3 | 12, 35 |
