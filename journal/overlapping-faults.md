# Faults that overlap, and the compilers behind them

## The problem

The [bad day](bad-day.md) still cost seconds for a deployment and for a lossy leader. We suspected cold code on the consensus thread: a successor that had never led, and a leader that judges a new jar.

The kernel's figures for each thread showed another cause. After a deployment at the peak, the optimising compilers of nine JVMs took about 10 of 24 cores. Consensus threads waited for a core
for 30 to 60% of the time, which was longer than they ran. Judging the jar took only 82 ms of one. With nothing changed but those compilers' priority, set from outside, one run gave these bad seconds:

| | Before | Compilers at `nice` 10 |
|---|--:|--:|
| The start of a deployment, and its switch | 3 in all | 0 and 2 |
| A lossy leader | 2, and updates resumed after 1.5 s | 0 twice, after 0.5 and 0.7 s |
| Four voters restart in turn, so that cold successors lead | Not run | 0 |

## What changed

Only the first row's gain was measured by itself on real processes. The others each have a simulated scenario or a unit test.

| What showed the need | The rule now |
|---|---|
| The figures above | A voter lowers its optimising compiler's priority once it is crowded, as readers did |
| When a feed was late, a crowd of reads took fetched rows to the general engine, and the JVM discarded their compiled code | If over four batches wait for one feed, it gets 250 ms more |
| Reads with a token, and updates' reads, left compiled code at the switch | The former wait out the switch too, and the latter are rehearsed |
| All reads met the new release in the same moment | On a reader that rehearsed, each read without a token keeps to the last frame before the switch for 0.3 to 1.2 s |
| A moment's slowness, or the end of lateness, moved the timekeepers, and each new era discarded readers' code | They move nearer only after 500 ms of slowness, and not just after lateness |
| 5 of 96 simulated random faults had bad seconds, up to 4, since a second ill node waited four times as long for its demotion | Nodes that fall ill together are demoted a second apart |
| A saturated leader handed its groups to a node that had just been wiped: 8 bad seconds | Leads are shed only on a node that is under 60% busy |
| One reader lagged, and the generator sent 65,000 pages to voters beside a sound reader: 6 bad seconds | The generator shuns a slow reader as the clients do |

## What was not chosen

| Option | Why not |
|---|---|
| Voters rehearse leading, by borrowing a real lead | At the peak a cold successor cost nothing once compilers gave way. On five cores it would need about 40 s of leading to be warm |
| Voters run a new release's updates before the switch | A jar that kills its process would kill all voters at once |
| Nodes that forward an update avoid an ill peer | Readers do the forwarding, and have no verdicts. A simulated lossy leader lost its lead within 0.6 s in 16 seeds, and the slowest update took 638 ms |
| Less inlining in the first compiler, or no delay before its profiling | 13,000 to 15,500 pages in a reader's first 12 s of CPU, against 13,460 |
| A low priority for threads that load and copy | A starved Java thread would hold up every safepoint |

## The figures

A short day of seven faults ran on 12 groups of 7 with two readers, TLS, a tenth of the data and 60,000 pages a second. It had 22 cores of an EPYC, with two scripts on the other ten.
Old and new ran in turn, three times each. The first pair's host was starved, and cost 39 and 34 bad seconds. No page was wrong in any run.

| Bad seconds, in the other two pairs | `8d180057` | With these changes |
|---|--:|--:|
| A deployment | 5, 6 | 3, 3 |
| A reader lags | 4, 2 | 2, 1 |
| A lossy leader, meanwhile | 1, 0 | 2, 0 |
| Three nodes are killed | 0, 0 | 0, 0 |
| A reader is cut off as those three return | 8, 6 | 3, 3 |
| A reader is killed | 1, 1 | 0, 1 |
| The whole run | 21, 15 | 12, 8 |

One run on 24 Xeon cores cost 0 for the deployment and 1 for its rollback. **The whole bad day was not run again.**

| Script, on five cores | `8d180057` | With these changes |
|---|---|---|
| `deployment-fails-pages`, bad seconds of each deployment | 0 and 5; 0 and 3 | 1 and 1; 1 and 4. It still fails |
| `cold-restart-under-load`, where the target is 20 | 50 | 39, and 61 on the starved host. It still fails |
| `lossy-leader-keeps-its-place` | Failed | Passed, in one run |
| `crawling-leader-stops-updates`, the longest gap in updates | 1.0 s, in one run | 1.1, 1.4, 2.9 and 3.0 s. It passes its set-up now, and fails |

The low priority might have kept a cold successor cold, so two of those runs had twins that differed only in leaving compilers at `nice` 0. All four ran at once, each on its own five cores.
The twins had 10 and 12 bad seconds, against 0 and 2. But the other two runs with the low priority had 11 and 12, so five cores can still tip over.

## What is left

- Three nodes that restart together take about nine cores of a shared machine. In the run on the Xeon that cost 11 bad seconds, and nodes that were only starting were demoted.
- After a cold restart the JVMs need 10 s to start, voters drown while they stand in for readers, and readers need 45 s to be warm.
- To lose a leader and a second timekeeper together pauses updates for about 0.9 s.
- Updates of other groups that were late after `deaf_group` did not show in 60 simulated runs, where the slowest took 13 ms. A saturated machine is the suspect.
