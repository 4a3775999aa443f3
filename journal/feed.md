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

## Relays

Every reader heard every group, so batches grew with their product. On separate machines a batch costs each end about 25 µs,
and the block in it a few. At 50 rounds a second, 120 groups, 32 readers and 600,000 pages a second, the arithmetic is:

| | Batches a second | Into one reader | µs a page |
|---|--:|--:|--:|
| Each group to each reader | 192,000 | 6,000 | 16 |
| Every reader relays four groups | 55,600 | 1,750 | 4.6 |
| **A relay for 12 groups** (739994b8) | 21,500 | 500, or 1,050 on a relay | 1.8 |
| One relay for all, the least | 7,550 | 50, or 6,000 on the relay | 0.6 |

One relay would keep the old load on one thread, send 31 copies of everything, and be every group's point of failure. Hubs
were not used, since their threads run consensus. A group now also keeps one follower eager, where it kept four.

**The hop costs no time.** A frame needs the groups' words, which pass through a confirmation and the hubs after the blocks have
left. It also needs its last group, so a relay holds a round until it is whole, or for 10 ms. `simulate scale --groups 48
--replicas 5 --readers 0.27 --reads 50 --updates 100` counts all traffic, before and after:

| | Batches a second for each group | A read with a token: p50, p99 |
|---|--:|--:|
| Direct | 1,724 | 3.4, 4.6 ms |
| Relayed | 1,178 | 3.4, 4.7 ms |

A relay is one more source, so the rivals above are all its failover. It keeps 256 to 512 KiB of each group and sends 8 MB a second
of it. Past either it refuses, and the subscriber goes to the group, so it needs no credit. One relay that is late with every group
leaves no group trailing another, so lateness is also judged by the seals, which come another way. On one machine with 4 cores,
15 processes were too crowded to show any difference in CPU.

**A mistake that it showed:** a follower heard of an idle group's seals only with the next heartbeat, up to 130 ms later. A
read at such a frame fetched its rows, and feeds moved to the leaders. In 25 calm simulated runs there were 97 moves, and none once
an eager follower was told at once (2e746f57).

**What is left is applying rows.** At 120 groups and 590,000 pages a second on separate machines (5fc3e8ee), a reader's replica thread
took 0.5 cores, or 27 µs of a page's 440. In two profiles of about 800 samples:

| Of that thread | % |
|---|--:|
| Applying rows, and freeing their old versions. A quarter of it is the bitmaps of free cells | 56 |
| Sockets and TLS, for the feed and for all else | 26 |
| Reading blocks and checking digests | 4 |
| Relaying, watching and planning | 1 to 2 |

Every reader applies every update, so this part of a page grows with the number of readers, and the goal of no growth is missed. By
those figures the thread is full near 120,000 updates a second. It also waited for a core half as long as it ran. Several
writers would need a store in parts, each with its own cells, and would save no CPU. Readers that hold shares would.

## Relays by bytes

A relay sends at most 8 MB a second of one group. With 32 readers that is passed by a group whose blocks come to 260 KB a second, and
its readers were then refused, went to the replicas, and tried the relay again for ever.

| Option | |
|---|---|
| Raise the limit | One reader's thread would send 31 copies of the busiest group, and every frame waits for that thread |
| Pack all groups onto relays by their bytes | One group's change of rate moves others, and the readers must agree on every rate at once |
| A tree of relays | Each level adds a hop and a way to fail |
| Circles of readers for each heavy group, of a size that its bytes allow (**kept**) | A group of 600 KB a second has 8 relays among 30 readers, and each sends 1.8 MB a second |

`RelayPlan` counts bytes by the blocks' stamps, so readers agree without a message. A reader that disagrees is refused and hears a replica, as after any other refusal.
This has run in the simulator, and has not been timed on separate machines.

A reader now asks a second source 10 ms after it sees a seal whose block it lacks, where it waited 40. To ask with no wait would wake a second follower for nearly every block, since
seals and blocks race each other. For the same reason a feed is hasty only once in 2 s.

## One writer is enough, so far

`stillframe bench stages --feed --scale 1` checks and applies 300,000 rows for each second of stamps, scattered evenly over all 55 million, with 30% of them new, every hash index built, and 10 s of
old versions. On a crowded machine a row took 2.65 µs (2.15 to 3.44 in five rounds of one run), which is 377,000 rows a second for one thread. That leaves out the sockets.

Several writers would need a store in parts, each with its own cells, and would save no CPU. They were not built. They are the next step once a cluster changes about 300,000 rows a second.

The script `reader-keeps-up-with-feed` adds real sockets. With 12 groups, the load and the reader on four cores of a crowded machine, the voters managed 110,000 rows a second, and each took 3.05 µs of the reader's
thread. So 200,000 would take about 60% of it, but that rate has not been reached. In those runs the starved reader also lost track of groups, once when it was only 23 blocks behind (bug 812).
The likely cause is that a feed is served from the window of snapshots, which scattered writes shorten. A feed now [goes on from the log](kept-rows.md).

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

Among 120 overloaded groups, restarted readers took 29 to 39 s, on a thread that the feed half filled. Asking for 32 pieces at once in
place of 8 gained 8% in the simulator, and was not kept.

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
