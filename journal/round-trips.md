# Fewer round trips for a page

Table copies and readied rows have been replaced by [the store](store.md), and by [the engine's prefetching](engine.md#learning-what-to-prefetch).

## What a miss costs

With room for a quarter of the rows, a page of the peak lacks five, and half of all pages wait. These are estimates, in µs a page, for 12
groups, six readers and 60,000 pages a second:

| | Limit | Why |
|---|--:|---|
| Five rows: finding, encrypting, copying | 5 | Their misses overlap |
| Batches | 25 | 72 round trips every 4.8 ms, each with four ends of 25 µs |
| Running the halted calls again | 3 | Their callees that had finished do not run |

So the number of batches decides, and it depends on time and not on rows. `CrowdedMissesTest` makes 7,200 reads of 8 groups in
0.3 s, and each misses. Its counts:

| Change | Fetches | All batches | A read's mean |
|---|--:|--:|--:|
| None | 6,997 | 2,089 | 3.1 ms |
| One fetch for each group and round (8be3d319) | 1,038 | 2,089 | 3.1 ms |
| And a round of 0.4 ms for each group (the same commit) | 766 | 1,545 | 3.5 ms |

A replica also serves a fetch without a turn of consensus (f6cd65ac), and a reader's threads wake once for a round (59080cff). Serving on
another thread was not built: it would add two hand-overs, and finding the rows was only 6% of a replica's thread.

On real processes, with 4 groups of one, scale 0.1, 3,000 pages a second, TLS and round trips of 2 ms, all on 4 cores of a busy machine:

| The reader | Its lanes, ms a second | Its replica's thread | That thread's wake-ups | All nodes, µs a page | p50, p99 in ms |
|---|--:|--:|--:|--:|--:|
| Full | 610 | 138 | 1,939 | 595 | 0.6, 5.8 |
| A quarter, without those changes, twice | 901, 869 | 269, 258 | 2,822, 2,985 | 738, 735 | 8.4, 36; 8.3, 48 |
| A quarter | 898 | 250 | 2,291 | 727 | 8.4, 24 |

With four groups the pace never binds, and only the wake-ups are outside the noise. Three more runs, one of them beside a build, had a p99 of 61 ms or more. The
reader cost 1.5 times a full one. Two thirds of what its lanes add is lookups, since a full store has no room for hash indexes of its large tables.

**Lost:** prefetching again before a second run, with the fetched rows as clues. Descents fell from 6.3% of a lane to 1.3%, but the
guessing took it back: later passes were 0.91 of first ones, with it and without.

**At ten times the state,** in the same memory, no table of products fits. A page then lacks 10 rows or more, and nearly all pages wait,
for scans too. Batches stay as they are, and the limit is the reader's replica thread, which keeps each row, under a budget of 60%. The groups
keep all state in memory, so **at 100 times** there are hundreds of them. A round then lasts 20 ms, and a batch carries a few rows. That needs readers that hold
shares and ask each other, or a tier on disk. Neither is built.

## The problem

With [pools](pools.md) a round trip was about 3.5 ms, and a product page needed four in a row: the product, then its price
and its seller's rows, and the same again for the related products. The p50 was 19 ms and the p99 45. The row cache could
not help the tail, because one missing row among a page's 24 seller rows costs the whole trip.

## Options

Measured as in [pools.md](pools.md), at 63,000 pages a second, with the switches of `b0a8629`.

| Option | Result |
|---|---|
| Copy small tables whole | Alone: p50 18 ms, p99 41. The price still waits for the product's row |
| Also fetch the price with the product (**both kept**) | p50 16 ms, p99 34 to 38. Rows fetched fell from 28 to 21 a page |
| Hedge a fetch that is 3 ms later than usual | 1.6% of fetches were hedged. Without: p99 33, between 38 and 34 with. At 10,500 pages a second: 22 and 22 without, 21 with. **Removed** in `e03dd7c` |
| Hedge after 1.5 ms | p99 37 |

## Why copies are only cached rows

A non-voting replica beside each runner would need a log, a state tree and a way to catch up. But the row cache is
already exact, since the stream of changed keys empties it. So a copy is a scan that fills a cache ahead of need, and
whatever goes wrong with it shows as misses, which start another.

When to copy is the ski-rental rule. Copying a row costs about a sixteenth of fetching it (an estimate), so a table is
copied once its misses in 20 s reach a sixteenth of its rows. At the peak that picks the 1.2 million rows about sellers,
and leaves the 10 million prices. Nobody declares a table hot.

Two details mattered. The ordinary cache is a ring that turns over in under a minute, sooner than many sellers are read
again, so copies have their own. And that cache refuses a row if any key with a similar hash has changed since its frame,
which would have left a few rows in a hundred missing. A copy takes them all, and then replays the exact changes.

## Why foresight is so narrow

It knows one pattern: a callee, started after its caller had waited, reads a row whose key is the shard key of both. That
is what an id passed down a chain looks like, and it needs no service code to be run or compared. Running a halted method
on with made-up values would find more keys, but would run service code on states that never existed.

## Cheaper calls

Checking results was 8% of a runner, because every level of a chain walked all that lay below it, through virtual calls.
Generated code (`91fb040`) brought that to about 4%. A cached row is now decoded where it lies, with no lookup object.

## Readying rows

On one group of 7, a quarter of all CPU went to finding rows: 8% in the row cache, and 15% in descents of the tree at 3.4 µs each,
against 1 µs in a [batch](state-tree.md#batched-reads). Both are waits for memory, one row after another.

| Option | Verdict |
|---|---|
| Halt a call that misses, and descend for all at the end of the turn | Not built. Running it and its callers again would cost what the batch saves |
| Hold a call back until its guessed rows have come from other groups | Not built. A wrong guess would make it wait for a group that it does not need, against P8 |
| Before the calls of an `askEach` begin, seek the rows that an earlier one read under its shard key (**kept**) | Below |

New clusters ran side by side on 8 cores each, changing sides between runs, on a host whose speed varied by a third. These are
of a first version, which learnt its tables less exactly. Most runs missed 30 ms with or without it, and some refused reads.

| Layout and rate | CPU a page in µs, without and with |
|---|---|
| 1x3 at 9,000 or 10,000 | 248 and 229; 314 and 302; 305 and 273; 305 and 301 |
| 3x3 at 11,000 or 13,000 | 554 and 562; 548 and 517; 495 and 479 |

So it saves about 6% in one group, and 3% in three. We had expected 12% in one. A batch of a page's ten missing rows still cost half
of what lone descents did, perhaps because each miss here is also a miss of the TLB.

**A guess can do harm by throwing.** The calls of one `askEach` may run two releases during an upgrade, and looking up one's table in the
other's placement threw before any of them had begun, so the read waited out its deadline. The simulator's application has no `askEach`. The
independent recorder found it, and so did one of the verifier's tests.

## What is left

- A row of the runner's own group took a descent of the tree, 2.6% of the cluster, and every search made ten scans. Both are
  [now cached](result-reuse.md).
- Between 0.4 and 0.7 million rows a second were still being copied in these runs, and 0.16 million at `ae4a42d`. We expected
  none. Runners that come and
  go at the end of the line are the likely cause. On 5 groups of 3, a runner's log showed each table copied once, within its first
  20 s, but for one of eight rows.
