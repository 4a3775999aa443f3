# The readers' store

## The problem

A page reads about 107 rows, and 28% of pages also make ten scans. A reader must hold 55 million rows beside a 1 GiB voter on
an 8 GiB machine, change 20,000 of them a second, keep ten seconds of versions, and fill in 30 s. Any number of threads read,
and one that is stuck must not stop memory from being reused. The prototype was a flat hash table of 4.4 GB. It could not
scan a table that changes, and never freed anything.

## One ordered structure, or a hash table and an index

A hash table is the fastest way to find a row. But scans need key order, so it would need a second structure for scanned
tables, and a choice between the two. Each row would carry its whole key, a stamp and a link, which is more than most rows'
values. And a fill arrives in key order, which a hash table turns into 55 million random writes on the consensus thread.

So rows lie in small sorted leaves that never change, with one stamp and one link to the older version for each leaf. The
same leaves serve whole tables, where a missing key is absent, and hot rows, where it is unknown. A worker packs a fill into
finished leaves, and the writer only copies them in.

The hash table was built as a yardstick: `HashedRows`, in 97c7ad8, "Time the store against a flat hash table of rows". It only
loads and finds, and checks no versions, so it flatters that layout. `StoreBenchmark` reads 48 rows of 12 listings at a time,
with Zipf's popularity, after prefetching them. These ran on a shared, busy machine, so only the ratios mean much.

| Step | Commit | Products | ns a row | The hash table, same run |
|---|---|--:|--:|--:|
| Front-coded rows, two levels of interpolated branches | 97c7ad8 | 10M | 517 | 115 |
| Keys as words, searches without jumps, and a hint that saves the second descent | 6eb68b8 | 3M | 308 | 106 |
| The top level prefetched too | 960534a | 3M | 346 | 137 |
| A tag for each row, and one tight loop for all the cache lines | 8800806 | 3M | 211 | 101 |
| The same, with 512 leaves in a branch | 8800806 | 6M | 241 | 120 |
| 4,096 leaves in a branch | aea7bc8 | 6M | 215 | 109 |

The result, with 10 million products and G1, on cores of its own on that machine. The hash table is still in d445425, "Stop tables
that nearly fit from being copied and dropped in turn".

| | The store | The hash table |
|---|--:|--:|
| Memory for 50 million rows | 2.78 GB | 4.13 GB |
| A row, prefetched: Zipf, and flat | 265, 242 ns | 126, 126 ns |
| A row that was not prefetched | 523, 825 ns | 231, 383 ns |
| A scan of 10 rows, prefetched and not | 0.9, 1.4 µs | Cannot |
| A changed row | 1.2 µs, and 2.4 before values were patched into a copy of the leaf | Not built |

So the hash table was about twice as fast, and with everything else trimmed, lookups and scans came to half of a page.

## A hash index beside the leaves

| Option | Memory | Why, or why not |
|---|--:|---|
| Slots of 32 bytes and a second copy of every long value | Twice | Built as a trial. Too large |
| Tables that nobody scans kept only in a hash table | About 1.1 times, *est.* | Not built. It needs its own versions, growth and fill, and a table's first scan would be fetched until it had been copied again |
| A slot for each row that points into its leaf | About 1.2 times, *est.* | Not built. Two misses for every row, and a changed leaf moves 16 slots |
| **Buckets of one cache line, with small rows in them and pointers to the rest** | 1.3 times | One miss for a small row, and only its own lines more for a large one |

The leaves stay the truth, and that is what keeps the index small and simple. It has no versions: a bucket has the stamp of its last
change, and an older frame goes to the leaves. The same stamp is its lock, since the writer raises it first, and lanes read only frames that
are sealed. It has no overflow chains and never grows: a row that finds no room is left out, and a worn index is built anew. It is built
only for tables in which rows are looked up more than they are changed, after the fill, so a new reader fills as fast as before.

Each pair below ran in turn in one process, on a busy shared machine where a dependent miss took 400 ns. Rows are `StoreBenchmark`'s, with 3 million
products and flat popularity.

| Change | Commit | Before | After |
|---|---|--:|--:|
| The index: a row that was prefetched, and one that was not | e74478d9 | 312, 872 ns | 167, 454 |
| Buckets read in place, and a cursor remembers its indexes | c5257a7e | 167 ns | 143 |
| Scans straight from the leaf, with keys compared as words: 10 rows, prefetched | c5257a7e | 1,383 ns | 853 |
| What the index adds to a changed row | c5257a7e | 987 ns | 1,183 |
| A block's leaves loaded together: a changed row | f82d9d31 | 1,129 ns | 851 |
| Narrow leaves: a row, by the branches | 061759eb | 361 ns | 332 |
| Lost: also prefetching the next bucket of each that has spilled | | 134 ns | 166 |
| Lost: loading the second bucket with the first, in tables that spill often | | 205 ns | 214 |
| Lost: where heads tie, three steps of the search among fences loaded together: a scan of mail addresses | | 5,460 ns | 5,390 |
| Lost: a scan loads ahead only the leaves that are not neighbours in memory | | No difference | |

With 10 million products, `bench stages` side by side with and without indexes gave the store 32% and 51% of a page. Against the other
stages that is 0.47 of the time. It is still about six times the limit. Of what is left, a quarter is waiting for lines that were sought together, a fifth
is the search of a bucket (a jump that cannot be predicted, and the miss of a row that spilled or was not foreseen), and a fifth is scans. The
rest is spread thin. The leaves take 2,978 MiB and the indexes 891, and building them takes about 150 ns a row.

On separate machines, with lanes that sleep between pages and so have cold caches, the store was 23% of a lane's time at 400ea9a5, and applying
blocks 3% of a reader's.

A bulk load through the feed costs 6 to 17% more than it did, and packing the pieces of a fill the same.

Other shapes, in ns against 0.2.0's store, with 2 million rows or 60,000 large ones:

| | Found | Prefetched | Absent | Changed |
|---|--:|--:|--:|--:|
| Mail addresses, 100 bytes | 2,577 → 1,195 | 3,102 → 747 | 2,616 → 860 | 4,597 → 6,329 |
| UUIDs as text, 8 bytes | 1,567 → 901 | 1,613 → 686 | 1,440 → 611 | 2,810 → 5,099 |
| Values of 3,000 bytes | 1,770 → 959 | 1,981 → 905 | | 3,634 → 4,189 |

A change costs more there because every pointer into its leaf moves. That is why changes count against lookups when tables are chosen. Scans of those
tables took 0.7 to 1.2 of the time, which is within the noise for all but long ones over changed leaves (0.75).

The 55 million rows of Quillmarket at scale 1 took 3.1 GB, and their hash indexes 0.9 GB. The manual's rule of 1.7 times the rows leaves room for those.

## Wrong guesses

- **That cache misses were the cost.** The first design was counted in misses, two for a row, and ran at four and a half times
  the hash table. With all the rows in cache it was still over twice as slow. A third was the walk through front-coded rows,
  whose every step is a jump that the processor cannot predict. Tags cost 5% more memory and removed it.
- **That smaller leaves would be faster.** With 8 rows or 256 bytes in place of 16 and 480, four runs side by side gave 338, 370,
  419 and 483 ns, the largest leaves first, and the index was twice the size.
- **That a loop with a load in it overlaps its misses.** It does only while the loop is short. With the bounds checks and the
  choice of lines inside, the processor saw a few rows ahead. The lines are now listed first, and loaded by a loop of their own.
- **That wide branches were free.** Splitting one reads every leaf's fence. A fill did that about three times for each leaf, and
  the writer's time rose from 10 to 19 s. A table that grows at its end now starts a new branch.
- **That an index could lie in scattered chunks.** The list of them is a few kilobytes, and stays in the cache of a benchmark. On real
  readers, naming a row was a sixth of the store's time. An index now lies in one piece (be266db2).

## Reclaiming memory

Epochs or hazard pointers let a stuck thread hold memory back, and service code can be stuck. So readers announce nothing.
The writer raises one counter before it reuses any freed cell. A reader copies a leaf to its own buffer, checks that the
counter has not moved, and only then looks at the bytes. Nothing ever parses memory that may be garbage. The counter moves
about once a block, and a read takes a fraction of a microsecond, so retries are rare. After 16 the row counts as unknown,
and is fetched.

Freed cells are noted in bitmaps on the heap, so freeing touches no leaf. A slab that empties goes back to a common pool.
With huge pages, a killed reader with 3.2 GB refused connections after 53 to 97 ms. That was not timed without them.

## What to keep when a quarter fits

A reader now keeps the rest [on its disk](rows-on-a-readers-disk.md). What follows still decides what other nodes hold, and a reader with no room on disk.

`ShareBenchmark 1000000 20000`, which is still in 0.3.0, plays product and search pages over a store with room for a quarter of the rows. Other
products become popular every 20,000 pages, as they do every 20 s at the peak. The choices are all in a0ecf42, "Count fetches
under each choice of what to keep, and assert that versions get older". These are counts, and repeat exactly at that commit.

| Held whole | A row is kept at its | Fetches a page | Pages that wait | With no drift |
|---|---|--:|--:|--:|
| Nothing | first miss | 11.6 | 72% | 9.8, 64% |
| Nothing | second | 12.1 | 76% | 8.3, 59% |
| The scanned table | first | 8.7 | 44% | 6.9, 35% |
| The scanned table | second | 10.1 | 43% | 4.6, 23% |
| Every table but the largest | first | 3.6 | 52% | 3.1, 49% |
| **Every table but the largest** | **second** | **3.2** | **52%** | 2.6, 44% |

Whole tables by reads for each byte won on fetches by a factor of three, and drift hardly touches them. The surprise was that
they lose on pages that wait: hot rows of all tables miss together, four rows of one product in four groups, where the winner
misses one row more often. A fetch costs far more than a wait, so the count decided. With tags the leaves are larger and leave
less for hot rows, and the same choice gives 3.9.

On real processes at scale 1, with a store of 770 MiB, a page fetched 4.6 rows at 8,000 pages a second (55175cd), and 5.0 at
3,000 (d445425). Each run copied nearly 70 million rows, more than there are. That looked like tables taking turns, but it ends
soon after the first reads: a new reader knows nothing of them, takes the smallest tables, and then chooses again. Turns are possible
all the same, since sizes are estimates. So the reader remembers when one was too small, and a held table has some slack and
counts four times over.

### Room counts for more than the choice of hot rows

The rows of 300,000 real pages, at a fifth of the size and with the peak's drift, were replayed against other rules. The small tables are
whole in each, and the figures are fetches a page and pages that wait. With no limit on hot rows they are 2.1 and 45%, all first reads.

| Room for hot rows, of 154 MiB | At random, kept at the second fetch | CLOCK | Least recently used | Least often used |
|--:|--:|--:|--:|--:|
| 7 | 5.3, 79% | 5.1, 73% | 5.2, 69% | 5.3, 73% |
| 25 | 4.2, 71% | 4.0, 67% | 4.1, 60% | 3.9, 64% |
| 48 | 3.4, 65% | 3.3, 62% | 3.4, 56% | 3.0, 56% |

Rules that a store could afford, which compare four rows, saved 7% of the fetches. They would cost every hit a cache miss for its count, and
the last two columns also insert up to three times as many rows. So eviction stays blind, and the work went into room:

- **A full store threw away nearly all of its hot rows at once.** It evicted until a slab was free, and hot rows lie all over the slabs. In the
  replay they fell to 1 MiB again and again, in stalls of up to 126 ms. They now stop short of the slabs' limit and reuse one another's cells:
  4.3 fetches became 3.9, and the longest stall 9 ms (400ea9a5).
- **Narrow leaves** spend 2 bytes on a row, and not 5. The small tables shrank from 127 to 107 MiB (061759eb).
- A table with fewer reads for each byte than one that has no room was not held whole, unless it was scanned. That rule went when readers got their disks.
- Hash indexes keep 3% of a full store, which is what the tables that every page reads need. By the figures above that costs about 0.15 fetches a page, and saves
  some 30 lookups half of their time. It was not timed by itself.

On real processes at a twentieth of the size, a page fetched 5.0 rows, where 0.2.0 fetched 5.9. Half-empty slabs take more of so small a store.

## Limits on writable memory

The store was mapped writable at its full size, which `ulimit -d` counts, so a node with half of the machine's memory did not
start. Sizing it from the limit would mean reading each kind of limit, and strict overcommit's is shared with other processes.
It is now mapped read-only, and made writable 32 MiB at a time, only while the system would grant 128 MiB more. A refusal
lowers its capacity. Read-only, and not inaccessible, because a reader may copy past the end of a cell that was freed.
