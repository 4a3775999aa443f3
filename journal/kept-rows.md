# A reader keeps its rows over a restart

## The problem

A restarted reader copied every row from the voters: 14 to 39 s for the benchmark's 3 GB, and an estimated 140 to 220 s for ten times that. After 120 s it called itself ready,
full or not. A reader that was only paused for 10 s copied everything too.

## The rule

Each group has one file: a header, and then every later block and *excerpts* of the tables, in the order in which the store had them. **Any start of a file, replayed, gives exactly the
group's rows at its last header, in the ranges that its excerpts cover. No lane sees those rows until a replica has sent a block that names that header's digest.**

| Case | What follows from the rule |
|---|---|
| A kill, a loss of power, damage | The file is shorter. Each checksum covers the one before, so a stale tail cannot join on. Missing tables are copied |
| Another cluster, a restore, a forced election, old disks | No block names the digest. Every replica says so, or the group seals for 4 s with no answer, and the group is copied. No identity or era is stored |
| A leaf that changed in memory | Its [checksum](bugs/bug-3532-damaged-rows-are-kept.md) ends the node before the leaf is saved |
| Too old | Every replica says that it lacks the block |
| Another release's leaves | The file's first entry has a checksum of a sample that the present code has packed |
| An erasure or a drop | The block that counts it deletes the file, and is never written to it. So after a crash the reader meets that block again, or copies |

The replica's thread owns what is queued, and one worker at a time has a file. Nothing depends on a sync. A draft gets every block too, and replaces the file once it has every table.

`KeptRowsBugs` has twelve planted bugs. In the random and market runs, a reader that stops may find a file damaged, or swapped for any that a reader has left before.

Replicas serve the missed blocks from the log that they hold in memory anyway: 8 MiB behind a checkpoint, and 32 to 64 MiB more before the next. Their checkpoints are staggered, so the reader asks each.

## Options

| Design | Verdict |
|---|---|
| Save at an orderly stop | Costs the peak nothing, but a kill copies everything, and a stop takes seconds more |
| Map the store to a file | The kernel would write scattered pages all the time, huge pages are lost, and a crash leaves no consistent state |
| Reuse the [file of pages](rows-on-a-readers-disk.md) | It has only cold rows, in places that are reused, and most readers have none |
| Ask for the pages that changed since a height | Works at any age, but the reader cannot check what was left out, and scattered updates touch most pages |
| Compare hashes of subtrees | Proves itself at any age, but costs the reader about what a copy does, and the file ages unless voters are asked again |
| **Excerpts and blocks in one file** | Chosen. Replay uses the store's own two operations |

Only the last was built.

## Measured

Quillmarket at scale 1 is 2.9 GiB of rows in 12 groups. The reader was killed with `SIGKILL`, on 24 cores of a shared Xeon machine whose other cores were busy. Times are from the start of the process.

| With no load, groups of one, and TLS | Ready after, s |
|---|--:|
| With the files deleted, so that it copies as before | 16.3 |
| **From its files**, twice | **4.7, 5.0** |
| The same, with the files out of the kernel's cache | 7.1 |
| A second after the bulk load, when three quarters of the rows were still blocks | 12.9 |

| At 60,000 pages a second on two readers, groups of three, no TLS; seconds | Start | Rows | Rehearsal | Real calls before `ready` | In all |
|---|--:|--:|--:|--:|--:|
| 40 s after the bulk load, with a third of the rows still blocks | 3 | 10.3 | 15 | 8.5 | 37 |
| 95 s later, the other reader | 2 | 6.5 | 15.5 | 12 | 36 |

So **under load the target of 20 s is missed**, though the rows are there after 8.5. None of that run's 9.4 million pages was wrong. It failed the peak's rules for other reasons: at the first kill two
elections followed, before the new process had opened its files.

At the peak the blocks are 0.8 MB a second, so a file is written anew about every 15 minutes, and rows are being saved a seventh of the time. Meanwhile the thread `keep` took 0.04 cores, of the
reader's 2.3. The replica's thread copies the leaves, and took 0.2 cores in all. The peak was not timed with and without the files.

## What failed

- Blocks were written twice a second, so a bulk load of 80 MB a second passed the bound on the heap, and the files were given up. They now go as soon as 256 KiB wait.
- Rows on disk were saved as fast as those in memory, which took 6,000 reads a second from a disk that the lanes were short of.
- The file that followed a `drop` had some of the table's keys (bug 2980). An emptied table's leaves still begin at its old keys, and an excerpt names its two ends. Passing over empty leaves
  cured only tables in memory. So a reader looks for a row before it saves a table, and gives up a long one that has none. That reads each table's first excerpt twice.

## What stands in the way

Under load the rows are now the smaller part of a restart. The [rehearsal](rehearsal.md) needs them, so it begins only afterwards.

A file of rows that lie on disk is read back through memory into a new file of pages, and takes as much disk again.
