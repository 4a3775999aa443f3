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
