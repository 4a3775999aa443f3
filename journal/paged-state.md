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
