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

**So the hash table is still about twice as fast,** which is some 12 µs of a page. It would cost half as much memory again, a second
structure and a slower fill. That is the next thing to try if readers' CPU matters more than their memory.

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

## Reclaiming memory

Epochs or hazard pointers let a stuck thread hold memory back, and service code can be stuck. So readers announce nothing.
The writer raises one counter before it reuses any freed cell. A reader copies a leaf to its own buffer, checks that the
counter has not moved, and only then looks at the bytes. Nothing ever parses memory that may be garbage. The counter moves
about once a block, and a read takes a fraction of a microsecond, so retries are rare. After 16 the row counts as unknown,
and is fetched.

Freed cells are noted in bitmaps on the heap, so freeing touches no leaf. A slab that empties goes back to a common pool.
With huge pages, a killed reader with 3.2 GB refused connections after 53 to 97 ms. That was not timed without them.

## What to keep when a quarter fits

`ShareBenchmark 1000000 20000` plays product and search pages over a store with room for a quarter of the rows. Other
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
