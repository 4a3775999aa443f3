# A surge on a quiet cluster

## The problem

`surge.toml` gives a quiet cluster a hundred times its load at once, and then a rush of updates. P11 allows 3 bad seconds. There were 6 to 11.

These are cores in each second of 0.6.0's jump, from `schedstat`, on 24 cores with 12 groups of 7. *Traps* are the JVM's deoptimisations, each of which throws compiled code away.

| Second | Pages good | Readers' lanes | Their compilers | Their traps | Voters | Their compilers | The generator | Its compilers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 100% | 0.3 | 0.1 | 1 | 1.6 | 0.1 | 0.3 | 0 |
| 1 | 8% | 3.7 | 5.7 | 354 | 2.5 | 1.0 | 5.9 | 2.7 |
| 2 | 19% | 5.8 | 4.7 | 46 | 3.8 | 2.4 | 4.8 | 0.4 |
| 4 | 75% | 4.8 | 4.0 | 25 | 5.1 | 2.0 | 4.8 | 0.1 |
| 6 | 96% | 6.3 | 2.4 | 22 | 4.9 | 0.8 | 5.1 | 0 |
| 13 | 100% | 6.6 | 0.1 | 2 | 3.3 | 0.1 | 6.6 | 0 |

The readers compiled for 26 s in all, while their lanes ran code that counts its branches. They had been idle for over a minute, with a sample of real reads at hand.

## What changed

| Change | By itself |
|---|---|
| A reader in steady, light use [rehearses a crowd](../core/READERS.md#warming-a-quiet-reader), once for each set of releases | Bad seconds fell from 11 and 6 to 2 and 2, with the next row. It costs each reader 15 to 25 s on about three cores |
| The generator writes its frames of HTTP/2 into one buffer | 8.2 to 6.2 cores at 138,000 calls a second, and 4.5 to 3.5 at 84,000 |
| The generator's compiler leaves out no branch | Its compiling in the jump's second fell from 2.0 cores to 1.0, at the same cost for a call. One run |
| Rehearsals feign late feeds, and a quiet one also refusals and lost connections | Readers' compiling in the first 3 s fell from 16.9 and 13.4 s to 9.7 and 7.5. In the second of those, 95 and 96% of pages were good, where 71 and 82% were |
| More reads may wait for a frame where more lanes are at work | Refusals in `writes.toml` with a page after each write fell from 2,581 to none. Those pages are still too late for that file |
| A waiting read goes as soon as its frame has come, and not at the next review | Simulated: the last of 900 is 5 ms behind a lone read, where it was 7 to 16. At 12,600 updates a second the mean wait fell only from 8.4 to 8.1 ms. Not run at the full rate |

## The options

| Option | Why, or why not |
|---|---|
| Rehearse on the lanes that serve, as at a start | Cold reads take a millisecond, so clients would wait behind them. It would also spoil their kept results, the metrics and the services' logs. Not built |
| **Two more lanes, with a context of their own** | The JVM's profiles belong to code, so all lanes gain |
| Rehearse before a new reader is ready | A new cluster has no sample, and a quiet one would wait for a surge that may never come |
| A low priority in place of counting idle cores | It does nothing under a container's quota, and leaves out the compilers |

## Measured

These ran in turn on an AMD EPYC machine of 32 cores, with `--groups 12 --replicas 7 --readers 2 --readers-apart --tls --scale 0.1 --rate 60000 --warmup 50`. No page was wrong.
*Cut* runs had phases of 10, 12 and 20 s. A run is void above 1% of late calls, which nearly all fall in the jump's first second, so a cut run has a higher share.

| Code | Run | Core-seconds stolen | Pages good after the jump, % in each second | Bad seconds | The rush's rules | Sent late, % |
|---|---|--:|---|--:|---|--:|
| `4a2f3526c`, before | Cut | 14 | 6, 15, 37, 54, 26, 59, … | 11 | Missed | 7.0 |
| The same | Cut | 1 | 6, 30, 53, 75, 88, 97 | 6 | Kept | 2.2 |
| With the quiet rehearsal | Cut | 4 | 28, 75 | 2 | Kept | 0.99 |
| And the generator's flags | Cut | 1 | 34, 91 | 2 | Kept | 0.85 |
| With the work on voters until `fda4b62cd`, and no feigning | Whole | 24 | 19, 71, 91 | 3 | Missed: 97% of pages after a write, and one second | 0.48 |
| The same | Cut | 10 | 24, 82 | 2 | Kept | 1.02 |
| **With feigning** | Whole | 38 | 27, 95 | 2 | Kept | 0.77 |
| The same | Cut | 18 | 33, 96 | 2 | Kept | 1.19 |

So P11 holds. **The file itself still fails,** since it wants 99% of the surge's pages, in every second too, and gets 94 to 96%. Only one whole run had the feigning, and none had the quicker release of waiting reads.

A small cluster pays for the rehearsal too. Three groups of 3 with two voting readers, on six cores at 2,000 pages a second, passed `peak.toml` while both rehearsed, in one run. Pages' p99 was 11 to 20 ms meanwhile,
and 2 to 4 ms afterwards. A benchmark under 5,000 pages a second for each reader needs a warm-up of about 45 s, or its CPU for a page includes the rehearsal.

## What stands in the way

- **The first second.** Readers still compile for 5 to 6 s in it. No rehearsal runs an update or a busy feed, and about 40 methods of each reader meet a branch for the first time, such as those for a queue that is 250 ms old.
  Voters compile for 2 s, and nothing warms those of a quiet cluster.
- **Pages after a write, at 27,000 updates a second.** `writes.toml` with `read_after_write = 1` collapsed in none of four runs, the first of which had the old code, and failed no call in the last. But 96, 84, 94 and 80% of those pages took under 30 ms, in that order, where 99% must.
  The worse two had the newer code of their pairs, and a feed that was further behind. Why is not known, though the slow reviews may have had a part in the last.
  A trace at half that rate shows that two thirds of such pages wait for their frame: 5 ms at the median, 20 for the slowest tenth, and 50 for the slowest hundredth.
  A page needs every group's block of its token's tick. The slowest tenth of blocks reach a reader 40 ms after their stamp, and sometimes one group skips a tick, which was 20 to 40 ms.
- **Lanes count a wait for a core as work.** On full cores each reader went to 16 lanes, which together ran for 2.7 cores and waited for 8.5. To count only processor time would leave more to the voters, and less to a reader
  that shares its machine with other programs. It was not tried.
- **A reader's cost for a page is as it was.** With the full data its profile is flat: outside the kernel and the waits for memory, no method has over 3%.

## Wrong guesses

- We reset the watch on the compilers at each pause, so that a pause could not pass for their rest. On busy cores a rehearsal then went on for 35 s, and into the surge. It now ignores only a span that was mostly pauses.
- We took the rush for a problem of readers. On 24 cores it collapsed when leads were shed to cold nodes, from a thread that had only waited for a core.
