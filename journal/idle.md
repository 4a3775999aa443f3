# What an idle cluster costs

## The problem

84 idle processes should take under 1 core, and took 1.5 to 2. Each node's thread woke about 50 times a second. A follower
woke for 20 heartbeats, and four times for each of the 4 idle blocks: the append, the end of its sync, the certificate
and the stable frame. A wake-up cost about 250 µs, not the expected tens: `perf` showed no hot spot, only a turn's code
running interpreted or barely compiled, with about a quarter of the time in the kernel. So the lever is the number of wake-ups.

## What changed

- A follower that holds the whole log gets a heartbeat after 130 ms, so one falls between two idle blocks. One that owes
  an acknowledgement still gets it after 50 ms. The election timeout is still 300 ms from the last word, so failover is
  no slower. The price is that an idle leader may stall for 170 ms, not 250, before a follower campaigns.
- An idle block's certificate goes with the stable frame that follows it.
- The sweep of links and connections rides on a turn, and the JVM's timer for monitors is off.

Longer gaps would have broken `Horizon`. A follower's contact was up to three heartbeats old, because the leader dated it
from the time of its pulse, and 390 ms is past the 300 at which a node counts as out of touch. The leader now dates it from
the arrival of the follower's report, which is as safe and makes it two. The threshold also grows by the last gap between
contacts, so an idle group keeps its slack and a busy one notices silence as soon as before.

## Measured

12 groups of 7 under G1 with 512 MiB heaps and no application, on a 32-core virtual machine that other work kept at a load
of 30 to 60. From `/proc/*/task/*/schedstat`, one run each.

| Seconds after ready | Before | After |
|---|---|---|
| 0 to 20 | 3.18 cores | 2.19 |
| 20 to 40 | 2.01 | 1.66 |
| 40 to 60 | 1.98 | 1.43 |
| 60 to 80 | 1.51 | 1.06 |
| In the last: the nodes' threads | 1.08, at 50 switches a second each | 0.69, at 27 |
| In the last: syncs | 0.15 | 0.16 |
| In the last: compilers | 0.22 | 0.15 |
| A replica's memory, resident and proportional | 104 and 78 MiB | 103 and 77 MiB |

Nodes have since moved to ZGC, whose director thread wakes 100 times a second. On 3 groups of 7, in the fourth minute, 21
nodes took 0.30 cores, and that thread 0.10 of them. Scaled to 84 nodes that is 1.2 cores, or 0.8 without the director. So the
goal is missed under ZGC. In the fifth minute a burst of compiling made it 0.36. A replica then held 134 MiB, or 106
proportionally.

## All 84, under ZGC

The scaled figure was too high. `dev --groups 12 --replicas 7` with 512 MiB heaps, confined to 12 cores of the same kind of
machine, which other work shared. Each sample is 8 to 15 s.

| Cluster | Seconds after ready | In all | Nodes' threads | Director | Syncs | Compilers |
|---|---|---|---|---|---|---|
| As `dev` starts it, with no application | 140 | 0.53 cores | 0.28 | 0.16 | 0.06 | 0.00 |
| | 200 | 0.54 | 0.28 | 0.16 | 0.06 | 0.01 |
| With the optimising compiler, and Quillmarket | 150 | 0.72 | 0.37 | 0.18 | 0.07 | 0.06 |
| | 280 | 0.56 | 0.31 | 0.14 | 0.06 | 0.02 |
| | 320 | 1.29 | 0.30 | 0.19 | 0.07 | 0.69 |

So the goal is met with no change, except during a burst of compiling, which comes to all nodes at once. `dev` has no such
bursts, since it gives a crowd of nodes only the quick compiler. A replica held 110 MiB, or 88 proportionally, and in the
second cluster 193 and 168. These runs do not say whether the earlier figure came from the busier machine or from waking on
more cores.

No flag sets the director's rate. A large timer slack, inherited from the launcher, would slow it, but also the JVM's waits
at safepoints, so that was not tried.

## On a slow host

Later runs missed the goal. These are in the third minute, with no application, once each. The director's work is the same in all, 100
wake-ups a second for each node, so its column shows the host's speed: it was 0.16 above.

| Commit | Compilers | Cores given | In all | Nodes' threads | Director | Syncs | Huge pages | Resident, MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `3c1e6b9` | Both | 10 | 1.37 | 0.57 | 0.38 | 0.11 | 0.11 | 168 |
| `3c1e6b9` | The quick one | 10 | 1.12 | 0.42 | 0.39 | 0.09 | 0.11 | 158 |
| `4674a5e`, which leaves small heaps on small pages | Both | 32 | 1.60 | 0.74 | 0.54 | 0.17 | 0 | 131 |

The first two fell to 1.08 and 0.85 by the fifth minute, when their memory was measured. So the optimising compiler costs an idle crowd about a
quarter of a core while code is still being profiled, huge pages cost a tenth, and the rest of the miss follows the host.

## Not done

Idle blocks are still synced, four a second. Sealing less often would make every idle group look silent, since the hold is
500 ms, and a seal that a crash could take back is no seal. Pacing an idle leader would gather its followers'
acknowledgements, but would delay the first call after a quiet spell.

## With lanes, and a calm director

84 nodes with no application, both compilers and 512 MiB heaps, on 24 cores of a crowded machine, took 0.73 cores in their fifth minute, in one sample of 15 s. The
replicas' threads took 0.37, compilers 0.22, syncs 0.09 and the [director](collector.md#with-readers) 0.02. Lanes did not show. So the goal of 0.5 is missed,
mostly by compiling.

## Beside the release

Two clusters of 2 groups of 7, with no application or readers, ran side by side on four shared cores, in two runs. The figures are cores for 14
nodes, of which the compilers took about 45%.

| | Seconds after the start | `d6404a1` | New |
|---|---|--:|--:|
| With polls of wall clocks | 60 to 150 | 0.26 | 0.30 |
| The polls ride on heartbeats, and a follower with no calls leaves their protocols out | 60 to 210 | 0.24 | 0.23 |
| The last minute of that | 150 to 210 | 0.16 | 0.17 |

The later run also has whatever else had changed meanwhile. A follower still wakes for four blocks, their syncs and four heartbeats a second, and its
code is still being compiled after three minutes. So the goal of 0.3 cores for 84 is missed. Without the heartbeat between two blocks, a follower would count as out of touch.
