# Rows on a reader's disk

## The problem

A reader that was short of room dropped whole tables, and fetched their rows from voters at 38 µs each. With room for a quarter of the
rows, readers refused 18% of the peak. Below, a *page* is 4 KiB of leaves on disk, and a *read* is one of Quillmarket's pages.

## The rule

A leaf may have a **base**, which names a page. For every frame from the leaf's stamp on, a key's row is the leaf's if the leaf has one, and otherwise the page's.
A deleted row is marked in the leaf. Pages never change and have no versions. The replica's thread owns all of this, as it does the leaves.

| Step | What it does | Why no answer changes |
|---|---|---|
| A block | Writes a new version of the leaf, with the same base. It never reads the disk | Old frames follow the chain of versions, as before |
| Eviction | Copies neighbouring leaves into pages, and leaves an empty leaf, a *stub*, for each | The stub has the latest of their stamps and no older version. An earlier frame finds the rows unknown, and fetches them |
| Keeping a hot row, or bringing a page back | Copies rows from a page that a lane has read | It is done only if the newest leaf is still based on that very page, and the leaf's own rows win |
| Evicting hot rows | Empties the leaves if no block has changed them. Otherwise it reads the page, merges, and writes a new one | The same check, when the page has come |
| A read | Keeps the pages that it has had, and runs again | It finds its leaves anew each time, and uses a page only by its name |

A page's name holds its place and a serial number, and the page holds its name and a checksum. So one test catches damage, a lost write, and a place that has since gone to another
page. If the newest leaf is still based on a page that fails it, the table is dropped and copied again. A page stays on the heap until its write has ended, and its
place is not used again before that. A hash index leaves out the rows on disk, and from then on never says that a row is absent. The file has no name, so after a crash at any step there is nothing to trust. [Other files](kept-rows.md) outlast a restart.

`ReaderDiskBugs` has eleven planted bugs for these rules. In most random seeds, readers send even their few rows to a disk that is slow, small or faulty.

## Options

| Design | Verdict |
|---|---|
| Map the store to a file | A fault stops the lane for 110 µs or more, and a hot row of 240 bytes pins 4 KiB |
| Each leaf either in memory or on disk | Every change would wait for a read, and the feed with it |
| A second store on disk, such as RocksDB, under the hot rows | It needs its own versions by frame, and the simulator could not run it |
| **Leaves based on pages** | Chosen. Changes and hot rows share the leaves, versions and hash indexes that there were. A stub takes about 1% of its page |

Only the last was built. Random direct reads of 4 KiB, from C, in a file of 1 GiB on a shared virtual disk, gave:

| In a batch of | Linux AIO: a second, and µs of CPU each | `io_uring` |
|--:|--:|--:|
| 1 | 8,200, 48 | 7,700, 46 |
| 4 | 22,000, 17 | 24,000, 15 |
| 16 | 52,000, 7.6 | 50,000, 6.8 |
| 64 | 86,000, 5.2 | 102,000, 4.3 |

A plain `pread` took 45 µs, so a pool of threads would cost more than fetching does. Reads of 512 bytes were no cheaper in batches. The JDK cannot submit a batch, and Netty's
`io_uring` is a transport for sockets. AIO needs three system calls and no shared rings, and containers allow it. One thread gathers all lanes' reads for 0.7 ms.

## What stays in memory

These are counts from `peak.toml`'s reads in one process, at scale 0.2 with no updates and no drift, after 250,000 reads. Every answer was checked.

| | Disk reads for each read, at a quarter (154 MiB) | At a tenth (62 MiB) | Cells in use, of 154 MiB |
|---|--:|--:|--:|
| Memory in proportion to each table's lookups, and a row kept at its second miss | 5.5 | 13.6 | 112 |
| Also slabs compacted, a table kept whole at up to four times its share, and one scanned page in 8 kept | 4.0 | 11.5 | 130 |
| The same, keeping one row in 3 | 4.1 | | 130 |
| That, with twice the share in place of four times | | 12.8 | |

The three changes of the second row were not counted apart. Keeping fewer rows cost almost no reads and about halved the writer's time, so one in 2 is kept. A read waits for the disk 1.1 times at
a quarter, and 1.6 times at a tenth.

## On real processes

`peak.toml` ran at scale 0.2, on one node with three groups of one, and one reader with `--store-mb`. They and the generator shared 4 cores of a very busy machine, with no TLS and no delay on
the links. That flatters fetching, whose price is in batches to many groups. Each run measured 12 or 15 s, no answer was wrong, and none met the workload's limits on latency, not even the full reader's.
*Fetching* is 7c2b64b7, which also lacks reuse and other changes. Only the runs at 6,000 were made in turn.

| In memory | Offered | Rest of the rows | Reader, µs a read | Voters, µs | Refused | Stale by p99, ms |
|---|--:|---|--:|--:|--:|--:|
| All | 3,000 | | 184 | 152 | 0 | 0 |
| A quarter | 3,000 | Disk | 362 | 158 | 0 | 2 |
| | | Fetching | 294 | 120 | 0 | 24 |
| A quarter | 6,000 | Disk | 289, 295, 308 | 57, 75, 80 | 2.3%, 2.5%, 0 | 9, 7, 2 |
| | | Fetching | 235, 227 | 97, 88 | 9.2%, 3.2% | 117, 105 |
| A tenth | 2,000 | Disk, with a p99 of 32 ms | 668 | 213 | 0 | 2 |
| | | Fetching | 396 | 273 | 1.8% | 63 |
| A tenth | 9,000 | Disk | 495 | 157 | 53% | 81 |

So the disk refuses less and keeps answers fresher, but **here it saved no CPU**, and a quarter costs twice what a full reader does, where the goal was 1.3 times. The last run served 4,500 reads a second
from 61,000 reads of the disk. Six readers with a disk each have not been tried.

In a profile at a quarter and 4,000 a second, seeking rows ahead took 25% of the reader's threads, the rest of the engine 29%, the disk's thread 14% and the replica's 7%. Seeking is dear because the tables that stay in memory have
no room for hash indexes, and because each round repeats it. Three attempts on it ran side by side, each in one process, and none was kept:

| | A lane's µs a read, in four stretches | Disk reads |
|---|--:|--:|
| As it is | 67 to 83 | 4.0 |
| Not seeking rows in memory once the round is known to wait | 70 to 116 | 4.0 |
| Hash indexes may take 6% of the store, and not 3% | 85 to 95 | 4.5 |
| They may take 25%. They reached only 7 MiB, as with 6% | 76 to 90 | 4.2 |

Turning reuse off on the real reader changed nothing either: 296 µs at 6,000 a second, in one run.

## What failed

- **Eviction alone left a fifth of the slabs as gaps**, and no hash index was ever built. Rows leave in the order of their keys, but lie in the order of their coming.
- **An emptied leaf is removed once no frame needs it.** By then it could have become a stub, and its page's rows vanished. The comparison with a plain model showed it at once.
- **A lap that only asked for pages to be rewritten counted as having found nothing**, so a store with much to evict dropped a table.

## Limits

Reads that miss in the general engine ask row by row. A damaged page costs its whole table. Sparse pages are merged only if they come back into memory together, and the file never shrinks.
