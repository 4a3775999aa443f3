# The collector, and what these machines make expensive

## The problem

The first run at the peak's rate for each node (12 groups of 3 on two-core virtual machines, 714 pages a second each,
scale 1) cost about 1,000 µs a page, four times the estimate. G1 paused each node for 12 to 54 ms every second or so. A
page waits on a dozen nodes in each of up to five rounds, so pauses that take 1.5% of one node's time touch far more
than 1% of pages.

## Tried

One run, with different flags on different nodes, so that all met the same traffic. Two or three nodes were sampled for
each, for 8 s. All but ZGC had transparent huge pages. The thread's share leaves out time for which it was paused.

| Collector | The node's thread | Pauses |
|---|---|---|
| G1, 20 ms goal | 49–52% of a core | 40–48 ms every 2 s, up to 190 |
| G1, 24 MB young | 55–58%, and 9–14% in its workers | 16–26 ms every 0.23 s |
| Serial, 24 MB young | 40–50% | 44–80 ms every 0.23 s |
| Serial, 4 MB young | 40–46% | 15–18 ms every 0.04 s |
| ZGC | 64–66% | 2 ms in all, over 84 nodes and 30 s, in a later run |
| Generational Shenandoah | 52–64% | 0.2 ms |

A second run, four nodes each, gave ZGC 59–69%, Shenandoah 58–63% and generational Shenandoah 52–67%, and the
Shenandoahs' own threads took 2 to 10% more.

ZGC was kept. It is within the noise of Shenandoah, and every JDK 25 has it. It costs more than G1 in the node's thread, and
its director thread wakes a hundred times a second, which is about 0.4 of a core over 84 idle nodes and loses the goal for
an idle cluster. It also uses all the heap that it is given.

## The compiler on a crowded machine

84 nodes on one machine took [over 20 cores at any rate](baseline.md), and the suspect was 84 optimising compilers. So
`b245771` ran in turns with the default flags and with `-XX:TieredStopAtLevel=1` (C1 alone) in `dist/node.options`, on an
otherwise idle virtual machine with 32 AMD EPYC cores. The generator kept its own flags.

```sh
./stillframe bench workloads/peak.toml --rate 10000 --scale 0.02 --warmup 20 --seconds 10
```

| Run | Nodes | p50, ms | p99, ms | Failed requests | Nodes' cores | CPU a page, µs | Whole run, CPU s | Waiting for the host, core-s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | Default | 8,454 | ∞ | 10,991 | 28.8 | 2,952 | 2,223 | 202 |
| 2 | C1 | 81 | 254 | 0 | 24.4 | 2,325 | 1,354 | 93 |
| 3 | Default | – | ∞ | 13,506 or more | 29.8 | – | 1,999 | 82 |
| 4 | C1 | 138 | 428 | 0 | 22.3 | 2,126 | 1,295 | 234 |
| 5 | Default | – | ∞ | 13,356 | 29.1 | – | 1,968 | 89 |
| 6 | C1 | 121 | 369 | 0 | 22.9 | 2,188 | 1,339 | 153 |

A failed page counts as infinitely slow. Only the end of each report was kept, so for runs 3 and 5 the p99 is inferred from
the failures, and the cores are the sum of the groups'. No page was wrong, and all six runs broke the file's latency rules.

C1 won each pair on both p99 and CPU, so `LocalCluster` picked it for 32 nodes or more at over two a core. It is
[now four](warm-up.md). The compiler is not the whole overhead: C1 still takes 22 to 24 cores. And these
runs show only a cold cluster. After 86 s of warm-up, [the first comparison](peers.md#the-first-comparison) had a p99 of 139 ms on 22.2 cores
at this rate with both compilers, on an older commit and at scale 0.1. That is better than any run here, so C1 may well lose
once the JVMs are warm. The two were not compared warm.

## Collections that nobody needed

The peak's p99 was 32 ms over two minutes and 28 in samples of 6 s, so we looked for something that comes and goes. One group of 3 with
the peak's state (315 MB) and heap (4.8 GB) showed it in its collector's log. ZGC's *proactive* rule began a collection of
the whole heap about every 30 s, with the heap as little as a quarter full. Each took 0.4 s of a core on a quick machine. The
rule allows itself 2% of the time, so a page that waits on twelve nodes meets one such collection in five.

| Flags | Whole-heap collections of three nodes, after the fill |
|---|---|
| Default | 4 in 60 s |
| `-XX:-ZProactive` (**kept**, with a timer of 300 s so that an idle node still gives memory back) | 2 in 120 s, both in the first 30 s |

The two were not compared on separate machines with all else equal.

## Wrong guesses

- **First touches of memory were the peak's tail.** A new page of 2 MiB costs 1.5 ms, and a node reaches 4.4 GiB. But the
  fill has touched nearly all of it before the first page is served. It matters only where the state is small, as at 120 groups.
- **A tiny young generation would stay in cache and pause for a millisecond.** It paused for 15. A later log of G1 with 32 MB
  showed 9 to 10 MB copied in a pause. Pauses had put the nodes behind, and the reads that queue then all survive, which lengthens the
  next pause. With its own sizing G1 cost 284 µs a page on 5 groups of 3 at 29,000, against ZGC's 351, but its p99 was 45 ms against 22.
  Shenandoah cost 368, and 425 when generational. Those were single runs, and the generator had the same flags.
- **The work is a microsecond a sub-read.** It is, in a loop. A pointer chase over just 4 MB took 170 ns a step on most of 38
  machines, against 15 ns on two that had the last cache level to themselves, and 300 ns over 512 MB. So anything
  beyond the core's own 1 MB is a trip to memory, and a node that sleeps between turns comes back to cold code and data.
  The profile is flat for that reason. A slightly later build, on another draw of machines, cost about 560 µs.
- **Faults stall the cluster because every JVM deoptimises at once.** `-XX:PerMethodTrapLimit=0` did not cure the
  stall, which came from the fault injector's own TLS handshakes. It was removed in `6826354`.

## With readers

Pages no longer wait on a dozen collectors, and a reader with no vote has its rows off the heap. So we measured again. Six readers of one lane served
one group side by side, each with other flags, at 2,600 pages a second each, with TLS, on a quiet machine. The figure is the lane's and the collector's
CPU, in the last four of five windows of 12 s.

| A reader's flags | µs a page | A killed reader's sockets closed after |
|---|---|--:|
| ZGC, with the voters' limits on inlining | 258 to 261 | |
| ZGC, with the JDK's inlining | 233 to 237 | 19 ms |
| The same, on small pages | 238 to 245 | 42 ms |
| G1, with the JDK's inlining (**kept**) | 218 to 222 | 22 ms |
| The same, without compact headers | 219 to 225 | |
| Serial, with 64 MB young | 216 to 220 | |

G1 paused for 2 to 4 ms. Serial would stop for a whole collection sooner or later. An earlier comparison between separate machines had shown no gain
from either change.

Voters keep ZGC and their limits. These are from a group of 3 with 0.3 GB of state and 600 updates a second, twice each, four clusters at a time:

| A voter's flags | The leader's cores | Of which compiling, after 45 s | Resident, GB | Updates' p99, ms |
|---|---|---|---|---|
| ZGC, with a soft target (**kept**) | 0.30, 0.38 | 0.02 | 1.3 to 1.7 | 15, 16 |
| With the JDK's inlining | 0.35, 0.39 | 0.06 to 0.07 | 1.5 to 1.7 | 15, 18 |
| With no soft target | 0.34, 0.52 | 0.02 to 0.05 | 4.5 to 4.8 | 18, 39 |
| On small pages | 0.41, 0.43 | 0.02 to 0.03 | 1.3 to 1.8 | 19, 66 |
| G1 | 0.32, 0.36 | 0.02 | 1.2 to 2.5 | 19, 31 |
| Generational Shenandoah | 0.41, 0.78 | 0.02 to 0.04 | 1.9 | 17, 31 |

The soft target is one and a half times what the last whole collection left, and 128 MiB for the node and for each lane. Just after a bulk load that
overstates what is live, so the goal of 1 GiB is missed.

ZGC's director took 100 wake-ups a second on each idle node. Giving that one thread a timer slack of 200 ms left 6. Linux allows it only with `CAP_SYS_NICE`.

## A reader's young generation

On separate machines, eight readers of 8 cores at up to 157,000 pages a second were paused for 2.4% of the time, and some grew from 4.8 to over 8 GB. A profile showed lanes
zeroing new memory just after G1 had grown the heap. G1 puts its young regions at the top of the heap, so each growth moves them to pages that nobody has touched, and on these
machines a first touch is dear.

Two readers served one `bench` side by side, on two cores of a crowded machine. The last two rows also had a pause goal of 50 ms and a tenuring threshold of 2, which were not kept.

| Young generation | Between pauses, at 4,200 pages a second | Pauses, ms | The collector, µs a page | Resident, MB |
|---|---|---|---|--:|
| As G1 chose, from a heap of 32 MiB | 0.8 s | 2.5 to 6 | 1.5 to 2.0 | 500 |
| Lost: a large heap, and up to 512 MiB | | 7 to 39, as it wandered over new pages. Clients shunned that reader | | |
| A large heap, and always 384 MiB (**kept**) | 2.5 s | 2.7 to 6.6 | 0.8 to 1.2 | 850 |

`-Xms` and `-Xmn` would be plainer, but the first stops a JVM whose `-Xmx` is smaller, and the second leaves such a heap no room for survivors. `AlwaysPreTouch` would put any later growth's
first touches inside a pause.

With 400 MB of an 820 MB heap live and short-lived, far more than a reader holds, these flags cost four whole collections in a test of allocation alone. Its pauses came to 0.6 s against 0.7.

At 590,000 pages a second, before this change, readers were paused for 6% of the time, nearly all of it copying on both of the collector's threads. The lanes' cores are idle
then, so it now has four. In a test with 15 MB of survivors, a pause fell from 14 to 16 ms to 10 on four cores, and stayed at 13 to 15 on two.

The parallel collector was no faster in `bench stages`: 39.5 and 59.8 µs a page, beside G1's 39.6 and 58.2 at the same times.
