# Pacing, and the slowest replica

This is the design in which every node ran its own reads. [Pools](pools.md) followed from it, and [readers](engine.md) have replaced both.

## The problem

A batch costs about 20 µs to send and receive, whatever is in it ([node-loop.md](node-loop.md)). A node that answers each
event at once spends 2,000 µs or more on a page. Waiting between turns makes batches larger, but every round trip then
takes two waits or more, and a page has five.

## Measured

The same run as in [moving-rows.md](moving-rows.md), at 63,000 pages a second, with the same caveats.

| Design | CPU for a page | p50 | p99 |
|---|---:|---:|---:|
| 2 ms, rising to 4 as the thread passes 60% (kept) | 584 and 609 µs | 36 and 41 ms | 113 and 93 ms |
| 1 ms | 605 µs | 28 ms | 73 ms |
| 4 ms | 478 µs | 36 ms | 76 ms |
| Every stable frame, not one each 20 ms | 573 µs | 33 ms | 83 ms |
| Never leaving a replica for being slow | 530 µs | 31 ms | 87 ms |

All five missed both 400 µs and 30 ms. The costs fell through the run, as replicas that had been restarted a minute
before warmed up, which flatters the later rows: they ran in the order cache off, every frame, slow replicas, 4 ms, 1 ms.

On these machines a fixed 4 ms was the cheapest, and no slower, because a round trip already takes 2 to 4 ms. It was not
made the default. On a quick network it would put ten waits, 40 ms, into every product page, and the measure is pages
within 30 ms. A pace that follows the measured round trip would get both, and was not built.

Neither coarse frames nor leaving slow replicas shows a gain in this table. Both went in together with other changes, when
a run on a more uneven draw of machines had a p50 of 100 ms and one machine lost 40% of its time to its host. They have
not been shown to pay on even machines.

## When to pace

Pacing by request rate would punish one client in a closed loop, whose every round would wait. So a node is paced once six
reads overlap, which open traffic reaches at a few hundred a second. At 10,500 pages a second, 125 for each node, never
pacing made no difference.

## Where the rest goes

A profile at 714 pages a second for each node, as shares of the node's thread. It is flat.

| Share | Work |
|---:|---|
| 24% | Running calls: the services' code, the call tree, keys and decoding |
| 14% | Finding rows for other nodes |
| 13% | Interrupts, and being preempted by the machines' network tunnel |
| 20% | TLS, sockets and HTTP |
| 7% | The row cache |
| 6% | Checking and isolating arguments and results |
| 6% | JSON |
| 10% | Consensus, updates and the rest |

Finding all of a turn's rows in one descent, and checking each value in one pass instead of two, moved their shares by
less than the noise. [collector.md](collector.md) says why: the time is cache misses, spread everywhere. The next thing to
try is fewer nodes running pages, so that each does more for every wake-up.

## What the faults found

At the peak, `faults.toml` first lost 7% of its pages, in stalls of three to five seconds.

- The lead went back to `auth`'s preferred replica 3 s after it had restarted. Cold, it took seconds over one block, so its
  group sealed nothing, and every page needs that group. A block now ends after 15 ms, and a replica that has been
  saturated declines the lead for 30 s.
- A saturated node refused reads that others had room for. It now offers them to another node first.
- Every node sent updates straight to the leader, one small batch each. Under load they now ride to a follower and on.
- The other stalls were ours. At each fault on all groups, 84 fault injectors asked 84 nodes for their status, over new TLS
  connections, on the nodes' own two cores.

With those mended, 0.04% of pages were lost.

Passing reads on has a price that showed only later. With three followers of every group lagging, their reads land on the
other four sevenths, which saturate, offer the reads to each other, and refuse 30%. A lagging node has a healthy processor,
and could run its reads itself if it fetched its own group's rows, and learnt the frame, by way of other groups.
