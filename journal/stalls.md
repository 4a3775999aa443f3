# A short stall must stay short

## The problem

A rush on a few products, or a leader's freeze, became a collapse of 15 s or more. Each time, trouble moved work to a path that was both dearer and colder:

| At the first sign of lateness | It went to |
|---|---|
| A reader handed back an update's reads | The leader, which fetched every row from the other busy replicas |
| A read was ahead of the feed | The general engine, which also made the JVM discard compiled code |
| A follower was 20 ms late with a block | All the other followers |

The counters showed it. In the run below, voters fetched 281,000 rows during the rush, and ran 29,000 reads in the general engine.

## The rule

Trouble never moves work to a colder or dearer path. [The architecture](../core/READS.md#where-an-updates-reads-run) has the cases. All of its state is soft, and belongs to the
leader's `Inquiries`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When does a leader run the reads? | When the readers are dead, have taken none for 0.8 s, or lack a group that the leader hears | Never: that breaks P8 once the readers are lost. A ration of 20 a second, as before: a silent group or a near deadline lifted it, and a collapse has both |
| Who says that a group is dead? | The reader and the leader together | The reader alone: it may be the one that is cut off |
| How does a claim know what its reads await? | The reader names the groups, unasked once one is `hold_ms` behind | To run a claimant's reads on the leader, as before. Only when asked: with the reader 80 ms away, plain updates of a hot key waited 330 ms, where a test allows 300 |
| What if a reader answers late? | The work stays there, and its late answer counts | To drop it after 120 ms and offer it again: a reader that is short of processor then never delivers |
| What if a reader trails? | It still takes updates' reads, which wait up to 5 s for its feed | To fetch after 1 s, as pages do: no budget limits those fetches |
| Who gets a late block? | One more follower in each round | A fixed number: a follower may be up and still unable to reproduce |

## Measured

One run of each build, in turn, on five cores of a crowded Xeon. There were 12 groups of 3 on three shared nodes, one reader with one core, no TLS, scale 0.005 and 70 s of warm-up. The base rate was 6,000 pages a second,
which is near that core's limit. Both runs were checked, and had no wrong page. The second build also had other work of the same hour, but none on the cost of a page.

| Phase | Before these changes | After |
|---|---|---|
| Calm | No page failed | 7% of pages were refused, so the harness called the run void |
| `surge.toml`'s rush, 15 s | **89% of pages and 29% of updates failed**, and it went on for 5 s more | No update failed, and their p99 was 118 ms. 16% of pages were refused by the reader's queue |
| `writes.toml`'s mix | 1.6% of pages failed. Updates' p99 was 311 ms | None failed, and 79 ms |
| A freeze of 300 ms at 4,800 updates a second | None failed. Updates' p99 over 10 s was 505 ms, and the node led 4 groups | None failed, and 331 ms, though it led 10. The p99 was near 100 ms again after 3 s |
| Five times the pages | No update failed. Their p99 was 145 ms | None failed. Their p99 was 1,166 ms in the first second, and at most 109 ms in each later one |
| Reads that left compiled code on the reader | 76,753 | 111 |
| Rows that voters fetched | 369,518 | 185 |

The parts were not timed one by one. Each has a scenario in `LateFeedTest`, `LateReproducerTest` or `UpdatesFirstTest` that fails without it. So the gain of putting updates' reads before pages
is shown only in the simulator, since the old build lost no update to five times the pages either.

### At full size

One run on eight cores of that Xeon, while the others were busy. It checked 8,786 pages, and none was wrong.

```sh
./stillframe bench ../shared/workloads/stall.toml --groups 12 --replicas 7 --readers 1 --readers-apart --tls --scale 0.02 --rate 100000
```

| Target | Result |
|---|---|
| The freeze fails no call, and is over in 3 s | No call failed in the 45 s at 10,000 updates a second. Updates resumed after 477 ms, and no second was bad |
| No call fails in the warm-up | **Missed.** Calls failed for 45 of its 60 s, and the cluster then recovered by itself. Most were `no_connection`, up to 28,000 in 5 s |
| 99% of updates within 100 ms | Missed, with 89.5% |

[The next entry](full-cores.md) has the cause.

## Failures on the way

- The leader first took a group for late if it had not sealed the frame. But no group has sealed a new frame, so a reader that was cut off from a healthy group was excused for 1.4 s. The seal must now be `hold_ms` overdue.
- The first choice of followers skipped one place in the ring once the usual follower had lost its vote. That stalled a group of two for good, and random seeds found it within the hour (`f5195e38`).
- **A cold start on too few cores still collapsed.** With 12 groups of 3 and a load that rose to 6,000 updates a second, calls failed for 45 to 60 s, also without TLS. Compilers took over half of the five cores, and the node threads
  waited for a core five times as long as they ran.

## What is left

| Case | What happens |
|---|---|
| A reader freezes, with its links up | Updates wait 0.8 s. Above about 1,700 a second in one group, the leader's limit of 512 long waits refuses some meanwhile |
| The readers are gone, and a group is silent too | The limit of 32 runs is lifted, or the dead group's reads would keep all the room |
| A group is 1.2 s late | In the simulator the reader's feed fell further behind than the leader's seals, so a tenth of such updates still ran on the leader |
| The feed is over 40 ms late | Up to 200 rows a second are fetched in its stead, and their reads use the general engine. [A crowd of reads now waits longer](overlapping-faults.md) |

## The other heuristics for load

Each was switched off by itself, in one seed of `simulate overload --groups 6 --replicas 3 --readers 2`. The figures are the mean share of good reads, in percent, from the cause to the run's end.
Three causes were added for this alone, each of 5 s: readers that are *starved* by a pause of 180 ms in every 300, readers whose feeds are 600 ms *late*, and *one group* that is 600 ms late.

| Switched off | `lost_readers` | Starved | Late | Verdict |
|---|--:|--:|--:|---|
| Nothing | 84.6 | 79.3 | 76.2 | |
| Loyalty to one reader | 84.8 | 78.8 | 74.8 | Kept |
| A crowded reader's pace of fetches | 85.5 | 79.2 | 74.1 | Kept |
| The trickle of reads that fetch | 83.8 | 79.0 | 72.1 | Kept |
| The ration of voters that are newly given pages | 85.7 | 80.8 | 75.4 | Kept: `FaultyReaderTest` bounds those voters |
| A second try for a read that found no room | 85.3 | 79.4 | 76.8 | Kept: it is for [bursts at a light load](overload.md), which these runs lack |

The rest act only on reads that wait for a frame. So these runs had half the rate, and a tenth of the reads had the newest token.

| Switched off | Starved | Late | One group | Verdict |
|---|--:|--:|--:|---|
| Nothing | 95.9 | 83.3 | 96.4 | |
| The credit for offers to other nodes | 95.9 | 83.3 | 96.5 | **Deleted** |
| The ration of those offers | 95.9 | 83.3 | 96.3 | Kept, since one bound is needed and this is the simpler |
| No offers to voters in a flood | 95.9 | 83.4 | 96.4 | Kept: the voters' threads went from 11% to 13% with one group late, and [real ones did far worse](readers.md#a-flooded-reader) |
| More patience with a reader after a false alarm | 87.8 | 89.5 | 96.4 | Kept, though it costs almost as much as it gains |

In earlier runs, a surge's median went from 21 to 200 ms without the short queue after an overflow, and `LateFeedTest` bounds the fetches in a feed's stead. The leader's ration of its own runs was deleted then.
`Crowding`, `Strain`, `Admission`, `Precedence` and `LeadShedding` were not switched off: these runs have too few updates to reach them, and scenarios of their own cover them.

## Each target at the end of 0.6.0

Each script ran once at `24710fb9`, with its limits unchanged, on eight cores of an EPYC whose other cores were full. [The bad day](bad-day.md) has the figures at the peak.

| Event | Target | Figure | |
|---|---|---|---|
| A deployment | No bad second | `deployment-fails-pages` failed its set-up, since the cores could not serve its load with no fault | Not measured |
| A rolling restart | No bad second | 0, and no updates for 0.4 s | Met in the script, and missed at the peak |
| Everything restarts under load | 20 bad seconds | 34, and no updates for 14.1 s | **Missed** |
| A leader loses a fifth of its packets | It stays out | No page was bad from 10 to 40 s into the loss | Met in the script, and missed at the peak |
| A leader's links crawl | No updates for 1 s at most | 0.8 s, and no bad second. Earlier runs had 1.1 to 3.0 s, so bug 251 stays open | Met once |
| A group is 750 ms late | No page fails | None | Met |
| All readers die | The voters serve within 20 s | No page failed by then | Met |
| Watches fill a reader's connections | Only watches are refused | No page and no probe failed | Met |
| Three times the load, through a client | Refusals within 0.5 s | 3 ms at the median, in the Java client | Met |
| Idempotency keys fill their room | No refusal | None of 2,858 logins, in the script's short form | Met. Thirty minutes of the peak were not run |

`busy-group-refuses-others-reads` and overlapping faults were not run here.

**`stall.toml` missed its target in five runs of five,** on the same cores at `2bb4c8fa`. No page was wrong. Nearly all failures were `overloaded`.

| Run | Calls that failed in the warm-up | After it | Updates within 100 ms | Updates resumed after the freeze |
|---|--:|--:|--:|--:|
| 1 | 134,897 | 91,346 | 2% | No freeze, since too many replicas were not ready |
| 2 | 190,699 | 2,371 | 40% | 1,032 ms |
| 3 | 90,612 | 11,037 | 60% | 361 ms |
| 4 | 76,504 | 7,760 | 23% | 432 ms |
| 5 | 146,994 | 76,561 | 6% | No freeze |
| `c2651907`, once, after those | 34,362 | 36,076 | 33% | 423 ms |

On a quiet machine [four of five had held](full-cores.md). The older build fails here too, so the crowded machine is enough to explain the miss. But it failed fewer calls in all than any of the five, when the machine was somewhat less busy.
One run cannot rule out that the newer build is worse.

To look for a regression, `c2651907` and `71875248` then ran `stall.toml` side by side four times, on eight cores each of a busy machine, and swapped their cores each time.
The old code failed 64,808, 148, 33,370 and 0 calls after its warm-up, and the new 61,812, 20,749, 0 and 202. So neither meets the target there, and no difference shows.
