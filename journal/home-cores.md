# Home cores

Home cores have been removed: pages now run on [readers' lanes](lanes.md).

## The problem

84 nodes on one machine spend most of it [waking up](warm-up.md#84-nodes-on-one-machine). A node that runs no pages was scheduled
about 950 times a second, for 110 µs each time, and the cluster's profile is flat: sending, the largest item, is 12%. We had put that
down to 84 JVMs sharing no code. But Linux also wakes a thread on whichever core is idle, so a turn seldom finds even its own last
turn in the core's cache. With every process tied to one core from outside, the same cluster took 13 to 14 cores, not 19 to 20.

## Options

12 groups of 7 on 24 cores, at scale 0.1 and 12,000 pages a second, after five minutes of load. Affinities were changed from
outside every 8 s, so each row met the same cluster and nearly the same host. A cell lists each turn that the setting had. The
p99 is the median of five seconds'.

| Setting | Cores | p99, ms |
|---|---|---|
| Linux places every thread | 19.7, 20.1, 19.7, 19.4 | 38, 38, 25, 26 |
| That, with the compilers at idle priority, as in the next four rows | 19.7, 20.1, 20.1 | 25, 31, 24 |
| Each main thread on one core, the heaviest placed first (**kept**, without the priority) | 16.6, 17.3 | 21, 19 |
| That, with its log's thread beside it | 16.3, 16.0 | 29, 19 |
| That, with time slices of 0.3 ms | 16.6, 16.1 | 23, 28 |
| Only the lighter three quarters tied, in turn round the cores | 17.5, 17.6 | 22, 31 |

Tying a whole process saves the most CPU, but its compiler and collector then stall its main thread. At 8,000 pages a second the p99
was 51 and 32 ms that way, against 19 to 35 with nothing tied.

**Each node choosing for itself** (`5c62222`, removed in `83610a9`) would have served any host with several nodes, and not only
those that one command starts. A node stayed on its core until it had waited there for a set time, and then let Linux choose again. On
another cluster, which was still warming up:

| | Cores | p99, ms |
|---|---|---|
| Moves after 200 ms of waiting | 16.6, 17.2 | 45, 40 |
| After 50 ms | 17.5, 16.9, 17.0 | 47, 47, 39 |
| After 15 ms | 17.6, 16.6 | 48, 30 |
| Placed from outside, heaviest first | 17.2, 16.5 | 32, 28 |

It saves the same CPU, and loses the latency. The likely reason is that a core which is idle at one instant says little about who
else lives there, so runners keep meeting. Placing by measured load needs one party that sees all the threads, which is the launcher.

## Wrong guesses

- **The cluster was short of CPU at 8,000 pages a second.** It takes 19 to 20 cores at 8,000 and at 12,000, and 20 to 23 at 24,000, since nodes
  simply wake less often as they get less. What rises is the latency: at 24,000 the p99 was 50 to 60 ms at best, with or without home cores.
- **Cheaper wake-ups would cut the CPU in proportion.** At 2,000 pages a second, on the quick compiler alone, a wake-up fell from 200 to
  130 µs, and nodes woke a third more often.

## A new crowd

It still needs about two minutes of load before its compilers are done, and home cores do not change that. On 28 cores of a slow host, at
6,000 pages a second, new clusters with and without them both failed most pages for 25 s. Over the 50 s after the warm-up their p50s were 55
and 48 ms, and their p99s 815 and 926, once each.

## Removed

Pages now run on readers' lanes, where [a home core gains nothing](lanes.md). On 84 nodes and 32 cores, which a load of 20,000 pages a second had saturated,
the replicas' threads took 9.8, 10.5 and 10.1 cores when free, and 12.0, 11.9 and 11.6 when tied, in turns of 10 s. That run says nothing of a lighter load. But no
measurement showed a gain any more, so "Remove home cores" (`8f632ff`) deleted the 222 lines.
