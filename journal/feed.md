# The feed, the fill, and serving rows

## Push, with a rival

The release pulled: each fetch asked for the hashes of the keys that had changed. A reader makes no fetches, so it would have
to poll, at two messages a block and half a poll of delay. A subscription costs one message a block, and a renewal twice a
second that also returns its credit of 1 MiB. All readers of a group share one follower, eight at a time, since waking a
follower costs more than one more message from it.

Blocks prove themselves: each header names the last digest and the hash of its changes. So a reader takes them from anyone, and
needs no rule for handing over. When a group is 40 ms late it subscribes to a second replica as well. The same trial brings it
home again. `FeedTest` kills, freezes, cuts off and slows the source, and the store never trails by 100 ms.

**First mistake:** the rival won by delivering first. But a stall is usually the whole group's, and then either may be first. On 90
machines at the peak, feeds moved six times a second with no fault. A rival must now stay ahead for 20 ms. That costs nothing,
since its blocks are used meanwhile.

**Second mistake:** a header of the old format has no hash of changes, so the reader dropped the group's rows when it saw one. A
new leader's first, empty block had that format. Every election would have cost a refill. An unchanged root now passes.

## At 120 groups

`simulate scale --groups 12,120 --readers 0.2 --reads 100 --updates 100`, at aea7bc8, counts all traffic and not only the feed's.

| Groups | Readers | Batches a second for each group | The busiest node's | A read with a token: p50, p99 |
|--:|--:|--:|--:|--:|
| 12 | 3 | 1,281 | 3,254 | 2.6, 3.6 ms |
| 120 | 24 | 2,857 | 7,559 | 3.6, 4.8 ms |

Every reader hears every group, so the feed grows with their product. It is sound at this size, and no call failed. Well beyond
it, readers should pass blocks on to each other, or follow only the groups that they read, as other nodes already do.

## Filling

A piece is asked for at the height that the feed has reached, so the reader already has that height's root. The blocks that
arrive meanwhile are replayed on it. No snapshot is pinned, and the pieces of one table come from many heights.

The proofs for clients hash every value that they leave out and build a tree of objects. `RangeProof` sends the edge leaves
whole, so the source hashes nothing, and checks in one pass with no tree. The reader works out from the pruned subtrees how
far the piece reaches, so a source cannot leave a row out either.

Quillmarket at scale 1, 55.4 million rows from 12 groups on the same busy machine:

| | Cores | Seconds | The checking threads' CPU | The writer's |
|---|--:|--:|--:|--:|
| One checking thread, narrow branches (55175cd) | 2 | 23 and 29 | 17 s | 10 s |
| Wide branches, short values hashed once (aea7bc8) | 2 | 32 | 19 s | 20 s |
| The same, with three checking threads | 4 | 19 | 22 s | 15 s |
| Full branches are left behind, and the reader runs G1 (d445425) | 2 | 22 | 13 s | 14 s |
| The same | 4 | 14 | 13 s | 10 s |

SHA-256 is about half of the check, since the tree hashes each value alone. Remembering the hashes of short values took a
table of small rows from about 170 to 130 ns a row, which is near this machine's noise. The writer's time for large rows went from 0.1 to
1 µs between runs of the same code, which suggests the first touch of fresh memory on a virtual machine. On separate machines that were about
half as fast, the first row's code took 44 to 56 s. The same rows arriving as a bulk load, through the feed, kept up with a load of 38 s.

## Serving rows under overload

The release served every waiting fetch in one turn, and a fetch had no deadline. Three seconds of too many long scans stopped
heartbeats, and the repeats kept the group down. A bound on the work of one turn is not enough: turns then follow each other
with no gap, the thread looks saturated, and updates are refused. So fetches also have 60% of the thread's time, measured. A scan's
cost is not known until it runs, so each is tried within 512 rows, and moves to a worker if it is longer.

Two groups of three ran `probe` with no readers. All three replicas of one group shared one core, and `wrk` scanned 2,000 of its rows
at a time through the other group, on 1,200 connections for 5 s. Stores were 1 MiB, so that the table could not be copied. One run each, on a
busy machine:

| | Scans answered | Refused | Their p50 | Updates on two connections | Their p50 |
|---|--:|--:|--:|--:|--:|
| The release | 933 | 4,611 | 1,010 ms | 2 | 3,550 ms |
| d445425 | 794 | 38,223 | 150 ms | 53 | 187 ms |

Neither held an election, and both were well a second later, so this did not reproduce the lasting collapse. It shows that updates go
on, at the price of a seventh of the scans. It also showed four refusals on just six connections, while the group was cold: a wait of
50 ms is no overload if few are waiting. A queue of up to eight now waits until its deadlines.

## What went

The row cache, the copier, the stream of hashes and the grid's caching relays were 1,087 lines. The store is about 3,000 and
the feed 1,550, so this part grew. It also does what those did not: versions, scans, many threads, and checking what it is sent.

Each of twelve planted bugs in the store and the feed fails a seed by the 33rd. The one that frees a version too early first made
the simulator spin for ever on a cycle of versions, so lookups now assert that versions get older.
