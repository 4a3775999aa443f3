# Bugs 951 to 953: the time of an atomic update

**Found by** the tester of [atomic updates](../atomic-updates.md) (a model).

| Bug | How it showed | Cause |
|---|---|---|
| 951 | Updates of two groups took the head of one queue. In 39 of 300 calls, `cx.now()` went back within a shard, by up to 485 ms | An update kept its time once it had strayed, which is to need other rows than in its last run. Contention does that too |
| 952 | A plain update that calls reads was told an earlier time than an atomic update before it | Only the shard that asked for the time last was noted, and that was a callee's |
| 953 | On an idle cluster, a scan of another group's rows up to `cx.now()` always ran into its deadline | Two scans counted as the same if they began at the same key. So it never kept its time, and each run needed a little more |

**The rule now.** Every attempt runs at the present time. If that run asks for the time, and does not make the get, scan or write that the update has waited for, it is repeated at the last
attempt's time. That run stands only if it does make it, which shows that the time was the cause. Otherwise the present time stands. Scans are compared by both ends. The time is noted for the shard where the update began.

| Option | Result |
|---|---|
| Never keep a time | An update whose keys depend on it would starve |
| Go back whenever the run at the present time lacks a row | Tried. The earlier run could throw before it needed that row, and its refusal then stood |
| **Go back only if that leads to the awaited rows** | Chosen. An attempt that asks for the time, and strays for another reason, runs three times |

**Tests.** `AtomicTimeTest` failed before for 951 and 952, `p12-atomic/time-of-contended-updates` for 951, and `p12-atomic/scan-up-to-now` for 953.
