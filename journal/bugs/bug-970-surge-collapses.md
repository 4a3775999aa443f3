# 970: `surge.toml` collapsed in its last phase

## The problem

On separate machines, that phase has 15,000 updates and as many messages a second. In three runs, 47 to 72% of its product pages were good, and almost none in some seconds.
We had blamed leaders that run their updates' reads themselves. Figures for every second showed that this only followed.

**Each backlog began in a second in which the leading node's resident memory grew, and ended when that stopped.** It then grew by 300 to 440 MB a second, the machine's system time
rose from 0.65 cores to 1.7, and each of the node's groups fell from 25 blocks a second to 3. A hot leader allocates over 800 MB a second, so the first touch of new pages had become its limit.
The heap's target had risen by a gigabyte or more, and ZGC filled all of that before it collected. Slower allocation only put the collection off, while the target went on rising by 128 MiB a second.

Three things then made it worse. Readers handed back the reads of late groups, and leaders fetched their rows from the other busy replicas. A backlog's claims were each compared with each run, which
took up to half of the service threads' samples. And leads moved to nodes whose heaps had yet to grow.

## The runs

They ran once each, in this order, on seven voters' machines with 6 cores and six readers' with 8, at scale 0.1. The three that were checked had no wrong page, and were void by 1.2 to 2% of late requests.

| The heap's target | Other changes | The last phase |
|---|---|---|
| As before | A ration for leaders' own runs | About 94% of pages were answered, at one generator. Leads went round four nodes |
| As before | That, no shedding of leads, and 300 ms of patience with the reproducer | About 99% were answered, but updates' p99 reached 2.7 s whenever the heap grew |
| **32 MiB more for each collection** | The ration | 99.98% of product pages were good, and no call failed |
| **32 MiB more for each collection** | Claims found by key | 99.96% were good, no call failed, and all nodes peaked at 33 GiB |
| Rising at once, as a control | Claims found by key | 72.6% were good, with 26 elections and 51 GiB |

## The choice

| Option | Why, or why not |
|---|---|
| Touch the whole heap at the start | Every node would take 60% of its machine, and need most of a minute to start |
| Have a thread allocate ahead | ZGC would give it pages that have been touched already |
| **Raise the target by 32 MiB for each collection** | New pages are then a few percent of what is allocated, at any pace. The collector works more while the heap is small: about 0.4 cores here, against 0.2 |

The ration (`LocalRuns`) and the index (`LaidClaims`) stay, though neither was needed here, since any other stall would start the same loops. The ration's price is that updates which call reads
can wait up to 0.6 s longer when the last reader goes. It is [lifted while a group is silent](bug-1260-ration-refuses-healthy-updates.md). Shedding and the reproducer's patience are unchanged.

## What is left

The file still fails two of its rules. In the first second of the hundredfold surge, 69 to 74% of pages were good. Compilers then take two cores of each reader and each generator, and every reader accepts 2,000 connections.
In the last phase, 97.8 and 98.5% of the pages that follow a write took under 50 ms, where 99% must.
