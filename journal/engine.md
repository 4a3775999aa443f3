# One engine for reads

## The problem

The engine of [pools](pools.md), [rounds](pacing.md), [foresight](round-trips.md) and [reused results](result-reuse.md)
was built around a page that always waits for rows. Every call went through a queue, a shared view of its frame and lists
of waiters, and ran on the replica's thread. With a store that has the rows, none of that has anything to do, and it kept
reads on one core.

## What replaced it

A chain runs in passes. A pass runs each callee inside its caller, and notes what is missing. If nothing is, the read is
over. Otherwise the next pass walks the tree from the top once everything has come. So there are no queues of calls, and a
lookup has one owner.

Two choices made it small. A call remembers only its callees, and reads its rows again in each run, so the run that
finishes is charged the same with no record of costs. And a chain waits for all of its misses, not for each. That gives up
some overlap between a slow group and the rest, which I did not measure.

| Lines, with imports and comments | Before | After |
|---|--:|--:|
| `chain` | 3,002 | 2,331 |
| `fetch` | 1,918 | 1,078 |
| `cache` | 330 | 0 |
| `prefetch` | 0 | 555 |
| `read` | 1,377 | 2,834 |

"Rebuild reads as one small engine on lanes" (b9c1607) deleted 36 files of 3,317 lines, and took 1,478 more lines out of
`core` than it put in. I expected the total to stay down. It did not: prefetch, the rehearsal of a new reader and a bounded
server of rows came after, and `read` doubled, since it now has threads, two kinds of work to relay, and lanes that may stall.

Pools, table copies, corners, the row cache and results kept between reads were deleted without a new measurement: the
store and its feed do their job. Moving a call to its rows stayed, since nothing else keeps 5,000 dependent gets from
taking 5,000 round trips. It now also catches a caller whose callees each wait for one group.

## Where a page's time goes

A benchmark that `bench stages` has since replaced ran the peak's mix over a real store, from JSON to JSON. With 4 million products, on one lane of a shared
EPYC host, with four JVMs side by side, the median (and the best) of the last three seconds of three runs:

| µs a page | No prefetch | Learnt prefetch |
|---|--:|--:|
| ZGC, the JIT's inlining limited as on voters | 106 (96) | 95 (90) |
| ZGC, the JDK's inlining | 92 (90) | 92 (80) |

Runs of one variant differed by up to a tenth, and more when the host was busy. **The aim was 35 µs, and it was missed.** A
prototype had reached that over a flat table with prefetch set by hand, which halved its time. Here prefetch gained a tenth at most.
A profile at 74 µs says why:

| Share of the lane | |
|--:|---|
| 36% | Prefetch, of which 31 points are the store's own descent and waits for memory |
| 18% | Finding and scanning rows that are then in the cache |
| 7%, 7%, 7% | Decoding rows, checking values between services, writing JSON |
| 25% | Calls, metering and the application |

An ordered, versioned store touches several lines of memory for each row, and overlapping them does not make them fewer. The
store has since been made quicker, and so have the checks. I had guessed that the engine's bookkeeping would be the next
cost. It was the size of its objects: of 70 KB allocated for a page, 37% were `Call` and `ReadRun`. Moving their rare fields
aside took the page to 63 KB, together with a change to the checks.

## Learning what to prefetch

The old lookahead knew one pattern: a row under the call's shard key. That misses the seller's four rows of each listing,
whose key is a field of the item. Now a lane records 24 calls of a method, and counts which field of the argument, or of an
earlier row, equalled each part of each key. Counting matters: a tier of 0 to 3 often equals a session number by chance.
For Quillmarket it seeks 69 of 87 rows ahead, and the rest are mostly repeats. The same plan sends early for missing rows, if the guess
held in nine lessons of ten.

What is learnt belongs to a lane. Keeping it on the method would be simpler, but simulated nodes share loaded code, and a seed would
not replay. A key that the code computes, such as a folder's parent, is never guessed.

A fifth of a page's calls ask for the same session or tax rate again. A call that called nothing is now answered from the last
one of its method in the same chain. That needs no record of tables or frames, which is what made reused results large. Its
gain was not measured apart.

## Toward the hardware's limit

The aim was half of 0.2.0's time for a page in one process. **It was missed: 0.63**, or 40 µs against 64, with 10 million products
and with the store's hash indexes and the quicker JSON counted in. To get 0.2.0's figure, compile the package `bench.stages` and
`Shoppers` of "Add bench stages" (7076da21) against its jars.

On a shared host one build varied twofold. So each pair of builds was loaded into one JVM, on one core, and took turns of 300 checked
pages once the compiler was idle. Two copies of one build then differed by up to 2%. The first row, and the JVM's options, which
need a process each, are rougher.

| Change, by itself | Time | Where |
|---|--:|---|
| One object for a call, not three, and no cycle among `chain`'s classes | −7% | Quillmarket, 6 KB less allocated |
| Generated code for record keys, and numbers moved as whole words | −3% | Quillmarket |
| Each clue encoded once for all its guesses, and shards in arrays | 0 to −2% | Quillmarket |
| No shared helper between nested records' generated code, and short clues as words | −1% | Quillmarket |
| A scan's rows decoded from one buffer | 0 to −1% | Quillmarket and `probe`, 2 and 14 KB less allocated |
| A recursive call's argument encoded once in the search for cycles | −14% | A listing of `documents` |
| The ASCII of strings and keys in bulk | −11% | The same; +3% for a scan of short keys |
| No index for an ascending set until a member is sought | −7% | A scan of 200 rows in `probe` |
| *Without learnt prefetch* | +22% | Quillmarket, 2 million products |
| *Without skipping repeated calls* | +3% | The same |
| Lost: every call and lookup compiled for its own site | +6% | Quillmarket |
| Lost: seeking backward scans ahead (d6ca6f5f) | +6%; 0 with 12 times the rows | `feed` |
| Lost: fewer steps for tags, lengths and short strings; a key's word loaded where it was stored; seeking both buckets of a pair | 0 to +2% each | Quillmarket |
| Lost: less inlining; more; other prefetch instructions for allocation; no AVX-512 | +17%; 0 to +2%; about 0; +2% | Quillmarket |
| Not taken: the parallel collector; no loop unrolling | −1 to −3% each | Quillmarket |

So **learnt prefetch now pays**, since a row behind a hash index is one miss that can overlap with others. It names 97% of a
page's rows, in 3.5 rounds. The rest are mostly an anonymous visitor's discounts, whose tier comes from no row.

I had expected most from code generated for each call site and table. To bound its gain first, I made the callee's and the codecs'
fields final, had the JVM trust final fields, and forced the path from `ask` to the callee inline, so that each site was compiled with
its callee as a constant. One rough run gained 2 to 8%, but taking turns it lost 6%, twice. Samples gather at the first instructions
of methods, and trimming arithmetic changed nothing, so my reading is that a core waits for instructions, and more copies of the path
make that worse. The host has no counters to prove it. Code is therefore generated for each type and key, and calls share one path.

What is left is spread evenly. `bench stages` at scale 1, while the host was busy and a page took 43 to 71 µs:

| µs a page | Cost | Limit | What the limit allows |
|---|--:|--:|---|
| JSON in | 1.1 | 0.1 | 300 cycles |
| JSON out | 6.5 | 1.0 | Two bytes a cycle |
| Waiting for rows sought ahead | 10.3 | 1.1 | Two overlapped misses a row |
| Lookups and scans | 10.9 | 0.5 | 20 cycles a row |
| Planning what to seek | 5.9 | 0.2 | 10 cycles a row |
| Checks between services | 4.1 | 0.1 | 4 cycles a call |
| Keys, and decoding rows | 7.2 | 0.9 | 35 cycles a row |
| Calls, metering, the application | 20.1 | 1.4 | 45 cycles a call |
| All | 66.1 | 5.3 | |

The cycles are estimates of the least work. No method but the wait for memory takes over 4%. A row's key is still made and hashed twice, to seek
it and to find it, and a plan that handed its buckets to the lookups is the largest thing untried.

Other reads, in one process, with answers and budgets equal to 0.2.0's:

| | Time against 0.2.0 |
|---|--:|
| `feed`: a timeline of 50 authors | 0.82 |
| `documents`: 100 names, 12 folders deep | 0.69 |
| `probe`: one row; a scan of 200; a value of 20 KB | 0.87; 0.89; 0.99 |

## Relays

- **Slow is not dead.** A fixed timeout would hand a read that stalls one thread to every node in turn. So the sender asks the
  reader whether it is still at work, and the replica's thread answers.
- **A reader must give work back.** Seed 331 had a reader that was cut off keep a fresh read until its deadline, though the sender's own
  group could have answered it. A relayed read that waits is now declined by a quarter of its time.
- **Falling back can feed itself.** 84 nodes on one machine ended up all running pages. My reading is that starved readers seemed silent, so voters ran
  pages cold and starved them more. A reader that speaks again within a second now makes its senders four times as patient for 10 s.
  That is tested in the simulator only.
- **Timers punish closed loops.** Rounds of 3 ms once took `probe` from 65,800 reads a second to 2,700. Relays and fetches now gather only while
  the last batch is under way.

## Where it ended

At "Read a plain key's string in one copy" (b185529), a page in one process took 71 to 81 µs with 10 million products, G1 and the
JDK's inlining, and allocated 47 KB. That is the last three seconds of one run.

`peak.toml` on one 32-core machine: 6 groups of 3, scale 0.05, 12,000 pages a second for 10 s after 35 s of warm-up, no
TLS. One run each, and no page was wrong.

| | µs of CPU a page, on all nodes | Pages' p99, ms |
|---|--:|--:|
| The release | 661 | 12.0 |
| The default readers | 478 | 2.9 |
| `--any-node` | 691 | 5.2 |
| `--store-mb 45`, about a quarter of the rows | 644 | 12.0 |
| `--readers 0` | **922** | 6.2 |

So deleting pools has a price: with no readers a page costs 40% more than it did. Every node then runs a few pages on cold caches, and
follows every group. Having a few followers stand in as readers would probably win it back, but that is what `--readers` does, and
I did not build it twice.

`examples/time-reads.sh` on one node with four cores, beside the release on four others of a busy machine. One run of 5 s each:

| Reads a second | The release | Now |
|---|--:|--:|
| `probe`, 6 connections | 16,800 | 32,400 |
| 8 connections | 2,500 | 33,700 |
| 64 connections | 11,400 | 50,700 |
| A listing of 100 documents, 64 connections | 6,600 | 10,400 |
| The same beside edits | 5,500 | 9,200 |

The listing first spent 45% of its lane rebuilding its keys' strings a character at a time, which no page of Quillmarket does.
