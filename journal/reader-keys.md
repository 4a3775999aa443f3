# Making the readers' memories add up

## The problem

Clients took the readers in turn, so readers with [rows on disk](rows-on-a-readers-disk.md) all kept the same hot rows. With room for a tenth, a page read the disk 16.6 times, and
a search waited for it 4 to 5 times in a row. The target was `peak.toml` at 20,000 on four such readers, at 1.6 times the CPU of full stores.

## Which reader

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a read's key? | A field that the method names in `readerKey`, or else its shard key or whole argument | Always the shard key: the shop's pages are sharded by user, and their rows follow the product. Learning it from misses: routing changes the misses, and readers would disagree |
| Which reader? | The first in the key's ranking, by rendezvous hashing, that is no more than an eighth over its share | The less busy of two: each key's rows then lie in two memories, which is half of four. A ring: it needs many points to honour weights |
| Whose load? | The client's own count of its last few hundred reads for each reader, and refusals | Calls under way: a client with one thread has none |
| When? | Only once a reader has written rows to disk, and so lists the keys | Always: full stores gain little, and even turns fill their batches best |

Zones narrow the readers that are ranked. A returning reader's rising share is applied after the ranking, and its excess goes to the key's next reader. Retries and second tries ignore the key.
Only the chosen designs were built.

## Fewer rounds

Compiled code stops at the first row that lies on disk. Two kinds of call then took a round each: shards that a loop asks by number, and the calls of one `askEach` that each lacked a row
beneath a result which the plan expected to be kept. Now a call that is stopped has the rows of those after it sought too (`DiskHabit`). A thread learns how many neighbouring shards a method is
asked in, so a lone `askShard` reads nothing extra. It also learns a second plan, without reuse, once a method has been stopped.

To run the later calls on, as the general engine does, would need no guess. But it would have to undo a halt inside the code that keeps results, and was not built.

## Measured

`peak.toml` at scale 0.2 with TLS, on 12 groups of 3 and four readers with `--store-mb 62`. All shared 24 cores and **one virtual disk** of a busy Xeon machine. Each row is one run of 12 or 15 s, and no page was wrong.

| Pages a second | | Disk reads a page | Rounds a page; a search | p50, p99, ms | µs a page | Verdict |
|--:|---|--:|--:|--:|--:|---|
| 4,000 | Neither change | 16.6 | 3.2; 4.6 | 6.0, 40 | 1,244 | Fails |
| 4,000 | Both | 12.9 | 2.2; 2.9 | 3.5, 19 | 1,100 | Passes |
| 5,000 | Both | 11.9 | 2.2 | 3.7, 18 | 882 | Passes |
| 5,000 | Full stores | 0 | 0 | 0.4, 4.0 | 536 | Passes |
| 20,000 | Both | 3.5, and 14 rows fetched | | 93, 8% refused | 699 | **Fails** |

The two changes were not run apart. Seeking ahead can only add reads, so the fall in those is the keys'. A search's rounds are means that include the warm-up. The ratio of CPU is 1.64 at 5,000, where
much of both figures is fixed.

## What stands in the way

**The disk.** 20,000 pages need about 240,000 reads a second, and this disk gave 74,000 in that run, for all four readers together. Past that they fetch rows in the general engine, which served 19,000 pages a
second, but slowly. With a disk for each reader it would take 60,000 reads a second of each. That has not been tried.

Four readers gain about a quarter. A product page shows a dozen other products, which lie anywhere, and each has rows in four tables. So a page that misses may read the disk 50 times, for one row each,
and the hot products change every 20 s. A reader's profile at 5,000 is flat: seeking ahead takes 15%, the disk's thread 15%, and no method over 4%.
