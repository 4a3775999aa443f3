# Warming up

The pools and their runners that this mentions have been replaced by [readers, which rehearse](lanes.md).

## The problem

A new cluster failed `peak.toml` where a warm one passed, and its p99 stayed over 30 ms for 35 s past the file's warm-up. A
restarted node is as cold. Each node's optimising compiler used 20 s of CPU or more, on one thread, and until a method has its
turn there it runs in the first compiler's slow, counting form.

## Options

Two clusters ran side by side on 8 cores each, so that both met the same host, whose speed changed by half within the hour. These
are single runs at scale 0.1. *Compiling* is the optimising compiler's CPU over all nodes and the whole run.

| 3 groups of 3 | Rate | Compiling, s | Refused after a warm-up of 16 s, or 10 s† | Cores at the end |
|---|--:|--:|--:|--:|
| Default inlining (twice) | 7,000 | 182, 194 | 23,410 and 31,029 | 5.5, 6.1 |
| `-XX:+UseTransparentHugePages` | 7,000 | 187 | 19,407 | 5.8 |
| Inlined methods of 75 bytecodes, 600 bytes compiled and 6 levels at most, and fewer loop optimisations | 7,000 | 67 | 0 | 6.0 |
| `InlineSmallCode=500` alone | 8,000 | 94 | 6,823† | 5.4 |
| That, `FreqInlineSize=100` and `MaxInlineLevel=8` (**kept**) | 8,000 | 67 | 63† | 6.0 |

On one group of 3, where running calls is most of the work, limits like the kept ones cost 340 to 348 µs a page in three runs,
against 366 with the default and 328 with `InlineSmallCode` alone. Limits of 35, 300 and 4 cost 391.

We had expected less inlining to cost a warm node much more. The likely reason that it does not: a node that sleeps between
turns comes back to cold caches, and inlining copies the same code into many places.

## 84 nodes on one machine

Cheaper compiling makes the optimising compiler affordable for every node. 12 groups of 7 on 29 cores, at 8,000 pages a second,
after 30 s of warm-up, once each:

| | p50 in the first second, and after a minute | p99 over 72 s, and after a minute |
|---|---|---|
| Only likely runners have it | 39, 17 ms | 69, 44 ms |
| Every node has it (**kept**, up to four nodes a core) | 46, 11 ms | 87, 29 ms |
| That, with its thresholds at a third | 56, 10 ms | 81, 34 ms |

On 18 cores, at 5,000, giving it to every node was far worse for the first half minute, so a denser crowd keeps the old rule.

The layout stays expensive. With only the runners optimised, the other 63 nodes took 12.7 of 23 cores at 8,000 pages a second,
nearly all in user code: 660 wake-ups a second each, at 300 µs a wake-up. 84 JVMs share no code, and a miss of a core's own cache
costs 170 to 400 ns here. Blocks every 30 or 60 ms, one runner in a pool, and paces from none to 1.5 ms each left the cluster at
20 to 22 cores, and its p99 over 50 ms. One pool for a whole host would about halve those wake-ups, and was not built.

## A restarted node

With every node optimising, `faults.toml` at 8,000 on one machine (`6bc580d`) failed in the second in which twelve restarted nodes
began to serve: 98.75% of pages were good. A node knows that a method is wide only once it has run it, so each ran its first pages in the
interpreter, while warm runners stood by. It now sends a pool that is at work whatever it has never run. In the next run, that
second had 99.62% good.

## Voters that run no pages

Without pages, a voter's methods run a few hundred times a second, so they reach the optimising compiler only over minutes. That compiler took 1.5 of a new
cluster's 10.9 cores under `updates.toml`. Three groups of 3 ran side by side on a crowded machine, at 500 updates a second each, once. These are
a group's cores, with the compiler's part in brackets.

| The compiler's thresholds | First 40 s after the warm-up | Second | Third |
|---|---|---|---|
| A fifth of the JDK's (**kept**) | 0.50 (0.09) | 0.39 (0.03) | 0.30 (0.01) |
| The JDK's | 0.55 (0.09) | 0.45 (0.06) | 0.33 (0.03) |
| Eight times the JDK's | 0.75 (0.05) | 0.59 (0.05) | 0.46 (0.02) |

We had thought of compiling less. But the counting code that waits for the compiler costs more than the compiler does.

## A quiet cluster's first minute

The interpreter hands a method to the quick compiler after 200 calls, and looks only at every 128th. An update's path runs once for each update, so a cluster that is
being tried out never leaves the interpreter. Two groups of 3 on four cores, one update every 60 ms:

| Median ms of updates 1 to 50, 51 to 100, and 101 to 150 | First run | Second | A node's CPU until then |
|---|---|---|--:|
| The JDK's thresholds | 21, 17, 15 | 23, 19, 15 | 6.5 s |
| An eighth of them (removed, see below) | 17, 10, 10 | 18, 11, 9, with `prepare` | 6.5 s |

A new leader is colder still. Of its thread's time in a failover, 27% went to loading classes and 16% to linking lambdas. In that cluster the first update after
a kill took 136 and 148 ms, and 96 ms with the caches of `stillframe prepare`.

We suspected these thresholds of slowing a failover, since a new leader compiles more at once. In `drill kill-leader --rate 50 --groups 2`, run in turn
on four cores of a busy machine, updates resumed after 459, 794, 512 and 570 ms with them, and after 346, 431, 546 and 1,026 ms with the JDK's.
Any difference is lost in that spread.
On eight cores, eight runs each gave 131 to 361 ms with them and 119 to 340 ms without. Five of 0.2.0 gave 179 to 300 ms.

On four busy cores that drill also breaks P8, which we first took for a fault in the failover. But the record's clock starts before the deployment: the
late calls were the load's first, sent to cold nodes over 3 s before the kill. Most were `replicated` reads, which pay a round of consensus for each call.
Side by side on four cores each, 0.2.0 and 0.3.0 both failed three runs of three. On eight cores neither failed any, with two groups.

With the drill's default of four groups, both fail on eight cores too, and there the thresholds do harm. Each of 24 separate machines ran
`drill kill-leader` once:

| Build | Calls that broke P8, in eight runs | Median |
|---|--:|--:|
| 0.2.0 | 15 to 443 | 197 |
| 80882e44, with the thresholds of e337ac52 | 142 to 1,813 | 581 |
| The same with the JDK's | 41 to 850 | 311 |

Missed deadlines after a start cost more than a few ms of a lone update, so **the thresholds were removed**. The figures of 0.3.0 in the
manual were taken with them. What is left of the gap to 0.2.0 is within the spread, and unexplained.
