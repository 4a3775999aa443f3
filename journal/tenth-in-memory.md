# Voters with a tenth of their state in memory

## The problem

Every earlier figure for the paged state had its files in the kernel's cache. `bench/tenth-in-memory` has the kernel forget them ten times a second, and plays one
group's part of the peak. [The entry on page files](paged-state.md#under-the-peaks-mix) has the results. The mix passes, and a backup beside it stays within twice the p99.

## What misses

A bulk load into the same group, in updates of 2,000 rows, takes the other updates' p99 from 35 to 112 ms, where the target is twice. Pages stay within it.
Paging is the smaller part: with all rows in memory the p99 goes from 26 to 75 ms.

A group's blocks are run, hashed and reproduced in order, so each other update waits for a large one at every stage. In a profile of the leader's service thread, running
updates had 97 of 160 samples and hashing had 55. On the reproducer, hashing had 49 of 111. No single method stood out.

No change to the code was tried. Smaller updates were, in single runs at 1,700 pages a second on four shared cores:

| Rows in an update | Rows loaded a second | Other updates' p99, ms | Pages' p99, ms |
|--:|--:|--:|--:|
| No load | 0 | 62 and 61 | 13 and 7 |
| 100 | 2,500 | 74 | 37 |
| 500 | 10,400 | 95 | 27 |
| 2,000 | 17,800 | 192 | 29 |

The loader and all nodes shared those four cores, and there the pages' p99 more than doubled at any size.
