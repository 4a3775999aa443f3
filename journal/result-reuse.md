# Reusing results

## The problem

[Compiled reads](compiled-reads.md) took a page to 0.75 of 0.3.0's time, and the aim was 0.45. Four of a listing's ten calls depend
only on its seller and the user's tier, and every search makes ten scans whose rows seldom change. The other examples had gained next to nothing.

## The rule

A result is reused only if running its call would succeed, read the same rows, and so return the same. The read is charged the same
calls, steps, bytes and memory, and enters the same groups. Nothing is stored, so a crash loses only time.

- The store's writer raises a stamp for each changed row before it moves the group's window. A result that was made at one frame holds at
  another if each of its groups' windows covers that, no group's feed has had a gap, and none of its stamps is after the earlier frame.
- A result belongs to one `Placement`, so a deployment, a move or a resharding ends it.
- It is not reused where its callees could make the path too deep or a cycle, or by an update whose own group it entered.
- Nothing is kept that used the time, its caller, or a row that a replica lent from its own state.

`Dependencies` records what a part of a read depends on, and `Freshness` checks that. Neither knows of results.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| What does a change end? | Results that share a stamp with its row, or with its key's first bytes for a scan. The writer stamps a table that finely only once a lane has found the table's own stamp too coarse | Tables alone, as in the first attempt below. In `sale.toml` the tables of discounts and terms change in nearly every block. An index from rows to results would have the feed write to every result |
| Where do results lie? | In one ring off the heap, which lanes share, with a lock that nobody waits for | Objects on the heap. They need no decoding, but in the prototype the collector took 2 to 12 µs a page. The store's own slabs, since a stalled lane could write over rows |
| Keep a callee's JSON too? | Only for a client's own call, which then needs no value | In the prototype, reuse with it saved 0.6 µs of writing, and waited 0.6 µs longer for memory. Not built here |
| Which methods? | Those whose calls gain more than they lose, by fixed `Prices`. A sample of one argument in 64 shows what a method with many would gain once warm | Timing calls, which costs more than most of them, and would make seeds differ between runs |

## What it gains

`bench stages` used to run 131,072 pages round and round at one frame, which reuse would have learnt by heart. It now draws every page
anew, and applies the workload's updates. With reuse off, the new command took 0.95, 0.98 and 0.99 of the old one's time, with the quicker sort below.

These ran on one core at the same time, on a shared machine, with `peak` at scale 0.1. Each has three rounds, against compiled reads without reuse.

| Step | Time |
|---|---|
| Reuse, and lists of whole numbers sorted unboxed, which took sorting from 4% of the profile to 2% | 0.98, 0.95, 0.96 |
| Also the three changes under "What failed" | 0.90, 0.95, 0.90 |
| Also strings checked and copied into JSON in one pass. The profile gives that far less than this step, so two JVMs differ by chance | 0.81, 0.81, 0.82 |
| Also a prefetched slot handed to its lookup | 0.86, 0.85, 0.84 |

Against 0.3.0 in the same way, at scale 0.5, a page took 0.67, 0.66 and 0.68 with reuse, and 0.78, 0.77 and 0.82 without. **That misses the aim of 0.45.**

`bench stages --scale 1 --seconds 12` ran once for each cell, in turn, on four cores of a machine whose load was near 100. The rounds of one run differed
twofold, so these say little, and a quiet machine has yet to confirm them. JSON in, whose code is the same, took a quarter longer in the runs with reuse of `peak` and `flat`.
In each, 38 of a page's 89 calls were reused, and it read 35 rows and ranges in place of 72.

| µs a page | 0.3.0 | With reuse | Kept results, MiB |
|---|--:|--:|--:|
| `peak` | 52.7 | 44.3 | 392 |
| `flat` | 58.2 | 48.6 | 424 |
| `sale` | It lacks those updates | 46.5 | 408 |

The other examples ran 300 to 3,000 requests round and round, with no updates, so that reuse answers nearly all from kept JSON. That is its best case.
Each figure is the last of three rounds, against 0.3.0, with the same answers. Earlier rounds were disturbed.

| Read | Requests come again | Reuse off |
|---|--:|--:|
| `feed`: a timeline | 0.04 | 0.92 |
| `documents`: 100 names | 0.10 | 0.87 |
| `probe`: 1 or 3 rows | 0.60 | 0.95 |
| `permissions`: a file of 4 KB | 0.13 | 1.04 |

With every stamp set so that no result ever held, the timeline took 1.03 of its time with reuse off, in all three rounds. Scans themselves are no quicker than they were.

## Why the prototype was quicker

By a profile of `peak`, reuse takes away about 30 parts in 100, and adds about 20 of its own. The prototype kept objects, checked only
tables' stamps, and had a plan written for Quillmarket. It also checked no sizes, and read memory and strings through `Unsafe`.

| Share of a page, % | |
|---|--:|
| Reuse: waiting for entries 5.9, finding and copying 3.7, keys and sampling 2.3, checking 3.2, decoding 6.0, keeping 3.4 | 24.5 |
| Rows: waiting 8.0, lookups and scans 8.8, decoding 7.4 | 24.2 |
| Calls 8.1, checks between services 3.3, a chain's set-up and the rest 8.2 | 19.6 |
| JSON in 3.1, and out 11.2 | 14.3 |
| Planning | 9.2 |
| The application, with its sort | 8.2 |

## What failed

- **Plans missed up to four results in five.** A plan's 24 lessons came from two or three pages, whose calls shared a user, so it took the wrong
  clue for the tier. Lessons now lie 13 calls apart. If a list's first key still ends otherwise than was guessed, the rest are sought again.
- **A common argument in the sample got `quote` kept,** though only a third of its calls found an entry. A sample must now repay its losses twice.
- **Hashing every argument to pick the sample took 5%.** A numeric shard key now sifts seven in eight first, and it takes 2%.
- Seeking backward scans ahead made the timeline 1.09, 1.08 and 1.08 times slower. It is in `01c83d423`.
- Flags of the JVM, against the same code without them: trusting final fields 0.99, 0.99, 0.99; prefetching further for allocation 1.02, 1.10, 0.98;
  `InlineSmallCode=5000` with `MaxInlineLevel=25` 0.94, 0.97, 0.93. The last is within what two JVMs differ by, and has not been adopted.

## Tests

`CompiledReadsTest` compares two lanes that share results with the general engine, on random applications, at old and new frames, and across gaps in the feed.
`BothEnginesTest` does so in a cluster, through updates, moves, a resharding and deployments. All 23 bugs of `ReuseBugs` were seen caught.
The script `p4-time/reuse-changes-no-answer` compares on real processes, with rows on disk, lent rows, expiry, a gap in the feed and a forced election.

## The first attempt, before there were readers

It was removed when [the engine](engine.md) began to run every page from [the store](store.md).

### The problem

Running calls was 40% of a page's CPU on 5 groups of 3, at about 1.5 µs for each of 87 calls. Four of a listing's ten calls
depend only on the seller, and every search scans ten shards, yet their tables hardly ever change. The row cache spared those
calls a round trip, but not their running, and scans not even that.

### Options

| Option | Verdict |
|---|---|
| Share equal calls within one frame | Not built. It needs no invalidation, but a frame lasts 20 ms, and we estimated a gain of 4% |
| Keep result objects, with an index from each key to the results that read it | Not built. Every result kept would cost a cache miss for each row below it, and the collector would walk millions of objects |
| Keep results as bytes, valid while no **table** below them changes (**chosen then**) | A block names its few tables, so a check is a few loads from one hot array |

Validity by table is coarse. One new price ends the reuse of every quote, so `quote`, `listing` and `featured` always run. In
return nothing is indexed, and a stale entry needs no removal. Nobody declares what may be reused: a method whose results keep
proving worthless is tried half as often each time, down to one call in a thousand.

### Measured

`peers/run`, scale 0.1, on an otherwise idle 32-core machine, in turns. Each cell has three runs.

| 5 groups of 3 | Rate | CPU a page, µs | p99, ms |
|---|--:|---|---|
| `f0c78e4` | 29,000 | 381, 382, 382 | 27, 28, 26 |
| `d9ece19`, which also caches a node's own rows | 29,000 | 356, 356, 388 | 22, 23, 26 |
| `f0c78e4` | 33,000 | 375, 353, 452 | 41, 38, and over 1% failed |
| `d9ece19` | 33,000 | 334, 329, 358 | 30, 29, 39 |

About 33 of a page's 87 calls no longer run, and it reads 51 rows where it read 85. That bought 7% of the CPU, and 4 ms of p99.
It was not measured on 84 machines or at scale 1, where there are ten times as many sellers and fewer results will be found.

The two changes matter most in a single group, where a page then runs from start to end without a wait: 218 µs on
[one group of 3](earlier-figures.md#against-mongodb-and-valkey).

### Wrong guesses

- **Removing 38% of the calls would remove 13% of the CPU.** A reused result still costs two cache misses and a decoding, and the
  calls that are left are the ones whose rows are cold.
- **Encoding a value runs no service code.** A view of a sorted set does, and its caller paid for that, so a read at its limit
  on steps was refused only when the cache was in use (`dc8d5d0`). The same commit bounds what decoding may run.
- **A node's own rows need no more care than its neighbours'.** A diverged replica that rebuilt at the height that it had already
  reached saw no gap in its changes, and went on serving damaged rows from the cache (`4567f96`).
- **The simulator's load would exercise it.** 300 seeds reused 97 calls. With clients that repeat themselves, 3,000 seeds
  reused 219,118, and caught each of eleven planted bugs.
