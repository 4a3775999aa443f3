# When no reader is left

## The problem

With both readers dead, 85% of pages failed beside idle cores. A voter gave fetching reads a tenth of a thread, and followed two groups at most. [Those limits](overload.md) are right for a short
absence, and nothing ever lifted them.

## Options

| Option | Why, or why not |
|---|---|
| Size the budget for fetches by idle time | A page that fetches costs several times as much, mostly to other nodes, whose idle time this one cannot see |
| Make a voter a reader, by a change of the cluster's nodes | It needs the first group's leader, must be undone, and a reader's threads are fixed at its start |
| Lift only the limit of two groups | A voter copies a table only once its reads have paid for that, and refused reads pay nothing |
| **Let the voter keep a reader's store for a while** | It is soft state, and uses the reader's own code |

Only the last was built. It begins after 3 s, since a shorter absence is over before the copy pays, and only if reads have been refused. Only the first 16 voting nodes do it, since each subscribes
to every group.

## Measured

One run of `no-readers-no-pages`: 4 groups of 3 on five crowded cores, with 3,000 pages a second. No page was wrong.

| Seconds since the readers died | 0 to 8 | 10 | 13 | 17 to 35 |
|---|--:|--:|--:|--:|
| Pages that failed | 83 to 100% | 47% | 6% | 0% |

The voters then used 2.0 cores in all. Before that, their compilers took over half of the 4 cores that they used.

## What is left

A voter has one lane, so it gives pages one core at most. Its store is a quarter of its heap, so large tables do not fit unless `--store-mb` says so. A replica's own updates do not use
its node's copy, and still fetch.
