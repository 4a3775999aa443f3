# Keeping one update from exhausting a group

## The problem

The first rule was one comparison: the leader refused an update that grew the state if the state was already over its
share of the heap. Steps and allocation were counted, and that was taken to bound the rest. Tests written to be careless
showed that it did not.

| What a service did | What happened | Now |
|---|---|---|
| Wrote 30 MB at once, or 100 MB in one burst, under a limit of 8 MB | All of it was taken | The block's growth so far, and the update's own, count before it is taken |
| Returned a 500 KB row from 100 updates | All were taken, and each reply stayed in the state as a receipt | A reply over 4 KB counts as growth |
| Asked for 600,000 absent keys | It cost no allocation, though each lookup is an object | Each row touched costs 128 bytes |
| Deleted 20,000 keys, then scanned over them 20,000 times | One update ran for 9 s on three simulated replicas | A deleted key that a scan steps over is a row touched |
| Wrote 60 MB in each update, on real heaps of 256 MB | Two leaders in a row ran out of memory | An update writes at most 5% of the heap, and 100,000 rows |
| Overwrote 500 KB 40 times, and then the group restarted | The replay held 19.5 MB of old snapshots in a share of 1.6 MB | The window moves on without waiting for a certificate |

The last is the worst, since it would recur at every start. Old snapshots were dropped only when a height was certified,
and a replay certifies nothing until it has caught up.

## Choices

**The leader alone judges.** A share of the heap differs between machines, so it cannot be part of applying a block. A
refused update never enters the log, and a replay runs with limits too high to meet.

**A replay forgets, and does not wait.** Applying only up to the commit index would not help, since most of a long log is
committed. So the ledger drops old heights even if they are not certified. If a new leader then cuts the log below the
oldest that is left, the replica goes back to its certified state and applies the log again. That is slow, and needs both
a long replay and a lost tail.

**Small replies are exempt,** or a full group could not answer the deletes that would empty it.

**A long update warns, and is not forbidden.** A leader sends no heartbeat while it runs an update, and each successor
runs the same one again. Eight updates at the default limits (five of 100,000 scattered rows, two that read until refused,
one endless loop) went to one real group of three, at a load average of 11 to 14, once for each row below.

| | Elections | The five large writes |
|---|---:|---|
| Before | 33 | Three took 2.6 to 3.5 s, and two ended in `outcome_unknown` |
| A short run first, then a warning and the full run | 0 | All took 1.2 to 2.4 s |

Lower defaults were not tried: an update that only reads silenced its leader too, and any count that suits this machine
is too high for a slower one. The price is a wasted short run for each long update.

## Many calls at once

Two groups of three ran with heaps of 128 MiB and sixteen rows of 1 MB in each group, on a crowded machine. One client
made small calls while others flooded one node for 5 s.

| Flood | Before | After |
|---|---|---|
| 100 clients of `spin` | The small calls' median was 410 ms | 5 ms |
| 60 clients, each reading 32 MB of rows | The node ran out of memory | `overloaded` |
| 60 clients with arguments of 1.6 MB | The node ran out of memory | `overloaded`, or `over_budget` |

A bound on what chains hold was not enough. The collector's log showed 59 large pages, 118 MB, for about half as much
data: ZGC gives each large array whole pages of 2 MiB. Counting that was not enough either. A heap dump then showed no
leak, only shares that left no room for the one value being parsed, so a node now keeps 48 MiB out of them. The serial
collector wastes no pages, but was no cure: with it a flood of 2 MB puts still ended two nodes.

## A full group

Two groups of three, with heaps of 256 MiB, were filled to their limit. For 15 s, 150 clients sent one group puts of 1 and
1.9 MB, reads of 1 MB rows, updates that read such rows, and reads of 140,000 absent keys. All shared six cores of a busy machine.

| | Floods in which a node ran out |
|---|---|
| `f0c78e4` | 5 of 5 |
| Calls share what the state leaves | 1 of 8 |
| That, and every row that a read touches counts | 0 of 3 |

The shares came to far more than the heap, but the largest thing beside the state in one dump had no share at all: 57 MB of
log since the last checkpoint. Fixed shares that add up were not tried, since a node with a small state would have lost most
of its room for nothing. So `Memory` sets aside what a follower cannot refuse, and calls share the rest.

The node that still ran out held over 50 MB for one read's 140,000 lookups, which counted as nothing when their rows were absent,
and 26 MB of batches that were arriving on four links. A surviving node is not a well one: small reads took over a second,
and most failed, as they did before.

All rows predate the cache of results. To make room for its share, heaps under 512 MiB now take checkpoints sooner.

## The links' buffers

Twelve groups of three shared four cores, with heaps of 256 MiB. Each group held eight rows of 1.9 MB, and one was filled to
its limit. Each flood lasted 15 s. A cell has the number of nodes that ran out, for each flood that began with a majority up.

| Flood | `3c1e6b9` | Arrivals bounded | And what is sent | And a new leader's commands |
|---|---|---|---|---|
| 60 clients of the full group read two rows of every group | 4 | 0 | 0, 0, 0 | 0, 0 |
| 108 clients of all nodes put rows in the full group | 2 | 0 | 0, 1, 0, 2 | 0, 0, 0, 0, 0, 0 |
| 99 clients of the other nodes read four of its rows | 0 | 1 | 0, 0 | 0, 0 |

With heaps of 1 GiB, and the same rows, no node of `3c1e6b9` ran out in one run of each. Most calls failed in all but one flood.

A batch took its whole array at its first byte, and 35 links could each be part way through 4 to 8 MB. In the last flood
the sender ran out of direct memory, with such a batch waiting for most of its peers. Both sides now drop a large batch that finds no room,
unless it is a sibling's, for which a sender keeps a share apart. To stop reading would lose nothing, but seals would wait behind the rows. A batch also leaves at
256 KiB, not 4 MiB, so that a turn holds few and a dropped one takes few other messages with it.

Leaders change often in these floods. Two heap dumps then showed 64 and 72 MiB of commands that had reached a new leader before it
could propose, bounded only by their number. They now take from the room.

A read that alone passes the reads' share is now `over_budget`. One that is only too large for what a full state leaves
is still `overloaded`, since deletes can make room for it.

## Still open

Under floods of megabyte values a heap of 128 or 256 MiB stalls on allocation. Small calls then take hundreds of
milliseconds, some miss their deadlines, and leaders change. With 512 MiB none failed, but the slowest took 1.7 s and
one leader changed.
A group commits nothing else while a long update runs. One that outlasts the 3 s warning still costs the lead.
