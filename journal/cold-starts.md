# Cold starts

## The problem

A new cluster that was given the whole peak at once refused pages for 20 s on a quiet machine, and for a minute on a crowded one. A profile of its first seconds is flat. The cost lies in
the state of the code:

| A reader's code, held at one stage | µs a page |
|---|--:|
| From the quick compiler, counting its calls and branches | 1,710 |
| From the quick compiler, counting nothing | 299 |
| Optimised | 135 to 138 |

Every hot method stays in the first form until the optimising compiler reaches it. A reader's had 2,600 methods to compile, on two threads, and a shared node's 4,400, on one.
Each of the application's reads was compiled together with the reads that it calls, and with the store.

## Less to compile

Four readers ran side by side with different flags, each on one core beside its own `wrk`, with TLS, and changed cores ten times a second. The machine was crowded, so compare only within
a set. Each set ran once, and only statuses were checked. *Paced* is about 5,000 pages a second.

| Set | Flags | The optimising compiler's CPU, s | Warm µs a page: paced | Unpaced |
|---|---|--:|--:|--:|
| A | As before | 22.6 | 146 | 116 |
| A | No inlining across 24 boundaries, and fewer loop optimisations (**kept**) | 17.8 | 145 | 109 |
| A | That, and `InlineSmallCode=1000` | 15.2 | 150 | 124 |
| A | The kept flags, with no traps for unseen branches | 23.7 | 175 | 157 |
| B | As before | 22.1 | 135 | 108 |
| B | Kept | 18.2 | 138 | 99 |
| C | Kept | 16.3 | 141 | 113 |
| C | With JDK 25's ahead-of-time cache, recorded under the same load | 16.2 | 137 | 111 |
| C | With that cache's method profiles too | 15.9 | 143 | 113 |
| C | With a fifth of the thresholds | 23.0 | 140 | 112 |
| D | Kept | 16.9 | 133 | 99 |
| D | With the parallel collector | 18.5 | 128 | 99 |
| D | With the serial collector and 16 MB young | 20.7 | 133 | 99 |

With the cache and its profiles, a page's cost fell no sooner than without. The application's classes and the code that is generated for them cannot be in it.
Turning off the profiles of types or of branches made the counting code at most a fifth cheaper.

## More compilers, and fewer cold lanes

12 groups of 7 on shared nodes and two readers, with TLS, at scale 0.1, on a quiet machine of 32 cores. `peak.toml --warmup 0 --rate 60000` ran once for each row, at `7c2b64b7`, with every page checked.

| Compiler threads of a reader, and of a shared node | Other flags | 99% of pages under 30 ms from second |
|---|---|--:|
| 3 and 2 | | 20, with two relapses |
| 8 and 4 | | 15 |
| 8 and 4 | Fewer loop optimisations in every JVM | 17 |
| 8 and 4 | Those, three cold lanes in place of eight, less inlining and lower thresholds | 12 |

So the start script now gives a reader and a shared node more compilers where it sees the cores, and a cold reader uses at most three lanes. Nodes of one replica keep two, since many often share a machine.
That exact set of flags has not run on the quiet machine.

With it, on four crowded cores at 4,000 pages a second, one of two readers was killed and started again. It was ready 17 s later. From then on no page failed or took over 300 ms, in one run.

## What is left

When a reader's feed first falls behind, some pages run in the general engine. It calls the same application classes with another kind of `Read`, so the JVM throws their compiled code away
just when the reader is busiest. `-Xlog:deoptimization` showed that in a surge. The boundaries keep each such method small, but do not prevent it.
