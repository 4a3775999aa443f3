# The state in page files

## The problem

All state had to fit in every voter's heap, a checkpoint wrote all of it, and a start read all of it, at about 10 s a GiB.

## Options

| Option | For | Against |
|---|---|---|
| **Append the tree's own nodes to files** | The same hashes, proofs and backups. The simulator runs it | A random put writes 2.3 KB, and a cold get reads 1.5 pages |
| RocksDB under the tree | A study measured 750 bytes for a put, without hashes | The tree's nodes would still be its values, and the simulator could not run it |
| A lowest inner node and its leaves as one page | One read for a cold get | Not built. By arithmetic, 6 KB written and about 130 values hashed for each put |

## The rules

- A node is a lasting object whose contents may be dropped, so all snapshots that share it gain from a load or an eviction.
- No thread waits for a page unless it says so, and only workers' jobs do. Any other gets a `PageMiss`, which is an error so that no
  handler of exceptions makes an answer of it.
- The platform's small tables are kept twice, the second time in a tree that is never paged. Pinning their leaves was rejected: deleting
  a leaf hands its range to a neighbour, which may be on disk.
- The cache is the tree itself. A sweep walks what is loaded, and evicts by age. A list of all loaded nodes would keep replaced ones alive.
- Changed pages cannot be evicted, so a full cache saves early. A replay has no certified height to save, and writes its pages without a checkpoint.

## Measurements

The machine was shared with other work throughout.

While everything fits, nothing measurable was lost. `bench workloads/updates.toml --groups 1 --replicas 3 --readers 1 --readers-apart --scale 0.05 --rate 30000
--warmup 30 --seconds 60 --heap-mb 1500` ran in turn on the commit before the page files and on theirs, at 3,004 updates a second. The machine was saturated during the third pair.

| | µs of all nodes' CPU an update | Updates' p99, ms |
|---|---|---|
| Whole checkpoints | 384, 371, 477 | 53, 51, 381 |
| Page files | 343, 375, 417 | 51, 54, 114 |

With a tenth in memory the collector costs as much as the work. These are single runs of `PagingBenchmark DIR 10000000 50 100 300000`:

| µs of CPU | Random get | Random put |
|---|--:|--:|
| An object for each child of a loaded node | 43 | 121 |
| Objects only for the children that are asked for | 24 | 92 |
| That, and a sweep that frees a quarter of the cache and not an eighth | 22 | 86 |

## What failed

- Children's objects that were made only for a save forgot their new places when its slice ended, so the save never did. A random seed found it.
- Two followers with 256 MB, which were readers too, ran out of heap during a bulk overwrite. No dump was taken. Three things were then changed together:
  a full cache takes two thirds of its share, a replay writes its pages, and a follower that pages hold back bounds its log.

## Later figures

The rows here have 16-byte keys and 50-byte values. This table is for ten million such rows, with a cache of 100 MiB in a heap of 256 MB, and with a node's JVM flags. It is
one run of `PagingBenchmark DIR 10000000 50 100 300000`, from the tests of `cluster`, on a busy AMD EPYC virtual
machine. The files were in the kernel's cache, so add your disk's time for each page that is read.

| For each row | µs on one thread | µs of CPU, with the collector's | Pages read | Bytes written |
|---|--:|--:|--:|--:|
| Put in ascending order | 1.0 | 1.7 | 0 | 62 |
| Get at random | 10 | 22 | 1.5 | 0 |
| Put at random, with its share of checkpoints and cleaning | 43 | 86 | 1.5 | 2,300 |
| Scan | 0.5 | 1.0 | 0.13 | 0 |

Opening that state and reading a first row took 3 ms. The files were at most 1.8 times the size of the rows.

In another run, a node with a heap of 256 MB held 300 MB of rows of 216 bytes each. For an hour, 1,000 of them were
overwritten at random each second. Its folder then took 2.1 times the size of the rows, counting the log and the deleted
files that were still open. The most at any time was 2.5 times.

### Under the peak's mix

One group of three replicas and a reader held a twelfth of the full [benchmark's](../bench/README.md) data, which is 309 MiB,
and served a twelfth of its peak load. The kernel was made to forget the page files ten times a second. In this table,
*pages* are the benchmark's reads.

The figures are the ranges of three runs of
`RATE=5000 WARMUP_S=15 PLAY_S=12 bench/tenth-in-memory alone backup load-2000`, on a quiet AMD EPYC virtual machine with
32 cores. Every run passed all the rules of `peak.toml`.

| In the voters' memory | Beside the mix | Pages' p99, ms | Updates' p99, ms | Voters' cores |
|---|---|--:|--:|--:|
| All (`CACHE_MB=2000`) | Nothing | 3.9 to 4.1 | 26 | 0.49 to 0.58 |
| All | A load of 46,000 rows a second | 6.0 to 7.3 | 73 to 75 | 1.5 |
| A tenth | Nothing | 3.6 to 4.6 | 35 to 36 | 0.71 to 0.86 |
| A tenth | One backup after another | 4.2 to 6.5 | 36 to 47 | 0.81 to 0.98 |
| A tenth | A load of 45,000 rows a second | 5.5 to 5.6 | 112 to 113 | 1.6 |

The bulk load put 2,000 rows in each update, and the group's other updates wait behind each such update. To disturb them
less, load about 100 KB in an update.
