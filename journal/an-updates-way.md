# An update's way

## The problem

A login's median at the peak was 12 to 14 ms against a target of 10. An update cost about 600 µs of CPU in a group of 7, where
240 is the limit. At 25,000 updates a second, the leading node's one thread filled first.

A profile of the peak with all data gave the voters 6.0 cores: 2.0 for collection, 1.7 for `service` threads and 1.6 for the
nodes' threads. The leading node made 54 KB of garbage for each update. Its thread's profile was flat, and mostly misses of the
cache: 36% in turns, 15% in the steps between them, 15% in sockets and TLS, and 7% in mail. So there was no one thing to remove.

All runs below had 12 groups on shared nodes, two readers, TLS, 3% of the data and next to no pages. They shared a 32-core virtual
machine with much other work. The host stole at most 0.4 core-seconds in any 10 s that were measured.

## Where a login's time goes

Probes in a patched build timed each step, in groups of 7 at 6,000 updates a second, with a tick of 7.5 ms. These are ms after the
tick, for the last of the node's groups. The run before was on a far busier machine, so only its p10 can be compared.

| | Before, p10 | After, p10 | After, median |
|---|---:|---:|---:|
| Cut | 0.7 | 0.3 | 0.5 |
| Run | 1.2 | 0.8 | 1.1 |
| Reproduced and logged | 3.0 | 2.0 | 2.7 |
| Certified | 5.3 | 3.7 | 5.0 |

"After" includes other changes of the same day, and that node led eight groups instead of twelve. Besides these steps, a login waits half a tick, which is 3.75 ms.
It must arrive 0.5 to 0.9 ms before the tick, for the timekeepers' round. The way in and out takes about 0.9.

## What changed

| Change | Why |
|---|---|
| All blocks that are due start before the first seat's turn, and in lock step a node's thread keeps no job to run itself | The last group's block began only after eleven other turns |
| A large block keeps to the tick on a crowded shared node | At a tick of 40 ms, 27 of 73 gaps between stamps came from blocks off the tick. Each cost the node a whole round, and a page with its token waited for the others' next tick |
| Up to 16 updates wait for a node's thread to wake, while a batch is gathering there anyway | A reader's thread woke for each update |
| A courier visits its channels only when one may have something to send | Each turn walked all of them twice |
| `RecentWrites` finds single keys by hash, and sorts only for a range | It was 12% of the `service` threads at 25,000 updates a second |
| A ticket keeps its entry in `Replies`, and answered attempts are bits | Each update was looked up several times |
| One digest for each thread, keys of the right size, one buffer for frames that span TLS records, and fewer streams | Garbage |

## What it gained

The changes were timed only together, once in each setting. Cores are for 10 s at 6,000 updates a second.

| | 3 replicas, side by side on 6 cores each | 7 replicas, in turn on 12 cores |
|---|---:|---:|
| Login, median in ms | 36.6 → 28.2 | 10.5 → 9.4 |
| Login, p99 | 181 → 157 | 39 → 35 |
| Page after a write, p99 | 134 → 79 | 8 → 12 |
| Voters, in cores | 2.54 → 2.36 | 3.65 → 3.73 |
| Of that, the nodes' threads | 0.95 → 0.82 | 1.67 → 1.55 |
| Readers | 1.22 → 1.07 | 1.00 → 0.98 |
| A reader's wakes in a second | 4,900 → 4,000 | 5,800 → 4,300 |

In the profiles of the first pair, the courier fell from 1.9 to 1.3% of the voters' samples, `Replies` from 1.8 to 1.3, and
`RecentWrites` from 0.9 to 0.4. A later build with probes had a median of 10.4 ms in the second setting.

So a login is about 1 ms quicker, the nodes' threads have a tenth less to do, and **the voters' whole cost has hardly moved**.

Two runs were worse. At 12,000 updates a second, both of the first pair overloaded their 6 cores, and the new one answered 38% of
logins in time against 48%. And at 25,000 on 12 cores, a build with only the first changes had 38 elections against the old one's 22, while its threads
waited three times as long for a core.

## What was tried or weighed, and left

| Idea | Why not |
|---|---|
| Give the 40 ms tick only to a thread that is 88% busy, and leave it under 60% | Built, and never committed. At 21,000 updates a second in groups of 3, neither build was at 40 ms when traced. The changed one was far better, with 99.9% of pages after writes in time against 97.5%. But it was as much better at 12,000, where the rule has no part, so that was the machine |
| Let a node that leads at most one group still run a lone job itself | The five plain followers' own and `service` threads had risen from 0.97 to 1.05 cores in the second pair. Side by side at 3,000 updates a second, on cores that were full, this one line showed no gain: the voters took 3.47 cores against 3.33. It deserves a run on a quiet machine |
| A tick of 5 ms at the peak | It would take 1.25 ms off the median, and cost about 0.6 cores by estimate. The leading thread takes about 3.2 ms for a tick and 19 µs for an update |
| Log a block while it is being reproduced | It would save 1.6 ms, but a block that no other replica has reproduced could then be committed |
| Store the tick in the timekeepers' round for the floor | The cluster's clock would drift ahead |
| Deliver mail only every few ticks | Orders would settle later |
| Fewer traces, and fewer checks of moves and timers in each block | Each is 2% of the `service` threads or less |

What is left is spread thin. Every replica stores and hashes each write, each update runs twice, and each tick costs every
node its messages and its sync.
