# The speed work for 0.7.0, and its targets

[The table of where the time goes](where-the-time-goes.md#before-the-speed-work-for-070) came first. Each part has its own entry, with what it gained and what lost:
[warm successors](warm-successors.md), [a surge](surge.md), [restarts and failovers](restarts-under-load.md), [the cost of data](cost-of-data.md), [an update's way](an-updates-way.md) and [the whole size](large-run.md#the-whole-size-with-070).
Several changes were timed only together, as those entries say. No page that was checked was wrong.

| | Target | Result | |
|---|---|---|---|
| The leading node is replaced under 10,000 updates a second | Its script passes three times running | It did, with no failed call. On five cores, side by side, the old code failed 19,000 and 27,000 calls, and the new none | Met |
| `surge.toml` | At most 3 bad seconds after each jump, and the rush keeps its rules | 1, 1 and 2 bad seconds. The rush kept its rules in the two quiet runs, and not beside other work | Met on quiet cores |
| `bad-day.toml` | Passes three times running | It passed twice, for the first time. The run before those collapsed on a starved machine (bug 3840) | Missed |
| `writes.toml` with a page after each write | Passes | It passed one run of 20 s on quiet cores, as 0.6.0 did, and failed every other (bug 3812) | Missed |
| Three separate nodes of each group restart | A third of 34 bad seconds | Not run at 12 groups of 7. At 4 groups of 5 there were 5 and then none, in one run each | Not shown |
| The peak with the full data | 0.75 of 0.6.0's CPU | 0.85 | Missed |
| A login's median at the peak | 10 ms | 12.6, 12.6 and 17.0 | Missed |
| 600,000 pages a second on 120 groups | A run | Two, which held the load. Both are void, and the second misses three rules | Run |

## The peak

`6526b4db` and `1a65fdb6` played `peak.toml` in turn with the full data, each time with a new seed, on 32 cores of AMD EPYC that ran nothing else. The command is [the manual's](../docs/reference/performance.md#the-peak). All six runs passed.

| | 0.6.0 | `1a65fdb6` | Limit |
|---|--:|--:|--:|
| Core-seconds that the host withheld | 100, 1, 1 | 2, 2, 2 | |
| CPU for a page, µs | 150, 131, 143 | 140, 117, 121 | 37 |
| Voters' cores | 5.2, 4.4, 4.8 | 4.6, 3.6, 3.8 | 1.4 |
| Readers' cores | 4.3, 3.9, 4.2 | 4.3, 3.8, 3.8 | 0.8 |
| Pages' p99, ms | 12.7, 10.4, 11.9 | 10.4, 9.3, 9.6 | |
| A login's median, ms | 14.3, 12.9, 14.0 | 17.0, 12.6, 12.6 | 2.6 |
| Memory, GiB | 61, 61, 61 | 64, 65, 63 | |

The medians give 0.85, and the pairs 0.93, 0.89 and 0.85. The gain is the voters', and it costs 3 GiB. Logins alone were slower in the first new run, which was not traced. A lead that is lent to warm the successor is the suspect.

## The surge, and many writes

These ran on one such machine, with the manual's command, in this order. The new code is `0fe58ccf`. Each build brings its own generator, and the new one is cheaper, so not all of the gain is the nodes'.

| `surge.toml` | Stolen | Pages good after the jump, % in each bad second | The rush | Sent late, % |
|---|--:|---|---|--:|
| New, while tests ran on eight of the cores | 48 | 47 | Missed: 90% of pages after a write, 92% of updates, and four seconds with 80 to 89% | 0.44 |
| 0.6.0 | Not read | 16, 46, 91 | Kept | 1.39, so void |
| New | 7 | 59 | Kept | 0.53 |
| New | 7 | 46, 95 | Kept | 0.50 |

So on a quiet machine 0.6.0 can keep the rush too, and the new code has little margin in it. The file as a whole still fails, since it allows no bad second (bug 3813).

| `writes.toml` with `read_after_write = 1` | New | 0.6.0 |
|---|--:|--:|
| 25 s, beside tests and an upgrade's script: calls that failed | 82,000 | 585,000 |
| 20 s on a quiet machine: calls that failed | None, and it passed | None, and it passed |
| There, the p99 of a page after a write, ms | 20 | 27 |
| There, the nodes' cores | 10.8 | 11.3 |

The file's whole 120 s were not played. [Four earlier runs](surge.md#what-stands-in-the-way) missed its rule for those pages.

## The bad day

`0fe58ccf` played the whole file three times on one machine of 32 cores, with the manual's command. 0.6.0 was not played beside it, and had failed all of [its own runs](bad-day.md#before-the-release-of-060).

| Run | Core-seconds that the host withheld | Pages checked | Calls that failed and count | µs a page | Verdict |
|--:|--:|--:|--:|--:|---|
| 1 | 8,440 | 16.0 million | 11 million | 320 | Failed, and void, since 28% of requests were sent late |
| 2 | 7 | 26.3 million | 11,797 | 158 | Passed |
| 3 | 6 | 26.3 million | 12,804 | 154 | Passed |

In the first, the host withheld over a third of the cores. The cold cluster collapsed in its warm-up, before any fault, and served about 14% of the first phase's pages. That is more than the shortage explains.
The script that printed each fault's bad seconds had a mistake, so only the verdicts are known. [A shortened day](restarts-under-load.md) shows that the lost zone has no margin.
A page costs more here than at the calm peak, since nodes restart and compile.

## What stands in the way

- **Readers cost what they did,** and are now half of the peak's CPU. Their profile is flat, and a quarter of it is sockets and TLS. For 0.75, the voters alone would have to fall to 3 cores.
- **An update's own way is flat too,** and mostly cache misses. Six changes took a tenth from the nodes' threads, and nothing measurable from the voters in all.
- **A login waits for the tick.** A sure 10 ms needs a tick of 5 ms, at an estimated 0.6 cores more.
- **At 27,000 updates a second** the slowest tenth of blocks reach a reader 40 ms after their stamp, and a page after a write needs every group's.

## Checks and promises that changed

The author of none of these read them again.

| Check | Verdict |
|---|---|
| `StrainTest` waits 30 s for a hand-back, and not 10 | Looser by design. Leads now stay where they are until the load has gone for about 25 s, so the manual's "the preferred leader takes the lead back" holds only then |
| `FaultyReaderTest` plays 3 s, and not 1.5 | Its check of who gets pages covers longer. That some voter gets one may now take 1.5 s more, by design |
| `LockStepTest` first plays out the lending of leads | The same check afterwards. Nothing checks the count of answers while a lead is lent |
| `LedgerTest` allows a window of 14.5 s, and not 11 | Looser by design, with fewer states. A new case bounds the work for each gap |
| `HeapTargetTest`, `LeadSheddingTest`, and the two scripts on a difference of releases | As strict, for the new rules |
| `OldVolumesTest`, `WaitingGroupTest`, `JournalTest`, `SharedNodesTest` | A tester (a model) found three cases reversed on purpose, since those groups must now wait, and one check lost, which is back |

That tester tried the fixes of old disks and of tokens for 20 minutes, and found bugs 3930, 3931, 3932, 3940 and 3941. All but 3932 are fixed, and no tester has tried those fixes.
**No tester has tried the speed work,** and no record of clients' requests has been checked since, other than the benchmark's. `upgrade-with-no-pause` passed once with it, after four runs on crowded cores in which it missed a proof's deadline or its load ended too soon.
