# The promises, checked under faults for 0.4.0

A tester (a model) recorded what clients sent to real processes and got back, and checked that record against a model of the applications that is built from the
record alone. The recorder is not in this repository. Its checker caught all 30 kinds of damage that were done to a record. No run showed a loss or a wrong answer.

Each cell has checks / breaches. Brackets count further breaches that have an [excuse](#the-breaches). The runs had eight cores of a busy machine.

| | `c8265767`, seed 5104 | `c8265767`, seed 5105 | `bf5cd249`, seed 5106 |
|---|--:|--:|--:|
| Groups, and time under load | 3 of 3, 420 s | 2 of 5, 400 s | 3 of 3, 230 s |
| Began on | 0.3.0 | 0.4.0 | 0.3.0 |
| Faults | 41 | 39 | 27 |
| P1. Updates last, and run once, also behind a proxy | 884,706 / 0 | 759,414 / 0 | 684,059 / 0 |
| P2. Answers are exact | 1,229,333 / 0 | 914,423 / 0 | 844,897 / 0 |
| P3. States really existed | 376,313 / 0 | 322,993 / 0 | 249,049 / 0 |
| P4. Time does not run backward | 247,968 / 0 | 214,809 / 0 | 160,326 / 0 |
| P5. No row that nobody wrote (whole tables) | 25 / 0 | 25 / 0 | 25 / 0 |
| P6. Replicas agree | 2,403 / 0 | 2,107 / 0 | 1,729 / 0 |
| P7. Whole or refused, and in time | 328,426 / 0 | 284,976 / 0 (+2) | 215,572 / 0 |
| P8. Groups are independent | 27,411 / 0 | 16,038 / 0 | 16,036 / 0 |
| P9. A follower's copy is exact | 84,681 / 0 | 50,129 / 0 | 40,332 / 0 |
| P10. Messages and timers run once | 147,004 / 0 | 135,331 / 0 (+1) | 86,527 / 0 |
| P11. Overload | 16,308 / **35** | 5,571 / 0 (+5) | 18,231 / 0 |
| Stored fields and `--erase` | 11,979 / 0 | 11,325 / 0 | 6,694 / 0 |
| Declared tables | 887 / 0 | 702 / 0 | 511 / 0 |
| Backups, final ones too | 7,642 / 0 | 6,447 / 0 | 6,423 / 0 |
| Proofs and their epochs | 701 / **13** | 624 / 0 | 498 / 0 |
| Moves, reshardings and changes of nodes | 146,737 / 0 | 142,411 / 0 | 131,854 / 0 |
| Callbacks, failed messages and cancels | 78,153 / 0 | 72,308 / 0 | 43,685 / **276** |
| Updates' reads, and ids | 48,088 / 0 | 42,827 / 0 | 33,728 / 0 |
| Only the documented refusals | 126,689 / 0 | 105,093 / 0 | 80,750 / 0 |

## With timekeepers, shared nodes and page files

The runs above came before those three designs. So did seeds 6201 and 6202 on `4e536462`, which showed no loss or wrong answer, and failed only P11:
8 of 16,788 and 7 of 18,878 calls in floods of updates were refused late or left in doubt.

Each seed below ran once, on twelve cores of a machine with 32. No breach was excused.

| | `1322a1ac`, seed 7301 | `1322a1ac`, seed 7302 | `9b9b2bb3`, seed 7303 |
|---|--:|--:|--:|
| Groups, and time under faults | 3 of 3, 330 s | 4 of 3, 330 s | 2 of 5, 200 s |
| Nodes | Separate | 6 shared | Separate |
| `page_cache_kib`; `checkpoint_bytes` | Defaults | 256; 512 KiB | Default; 512 KiB |
| Began on | 0.4.0 | 0.4.0 | 0.3.0 |
| The machine's load average | 62 to 82 | 76 to 152 | 83 to 118 |
| Faults | 34 | 30 | 18 |
| Floods among them | One of reads | One of updates | None |
| P1. Updates last, and run once, also behind a proxy | 727,693 / 0 | 711,984 / 0 | 657,562 / 0 |
| P2. Answers are exact | 1,104,661 / 0 | 965,594 / 0 | 614,730 / 0 |
| P3. States really existed | 335,280 / 0 | 268,723 / 0 | 214,893 / 0 |
| P4. Time does not run backward | 221,807 / 0 | 181,248 / 0 | 142,105 / 0 |
| P5. No row that nobody wrote (whole tables) | 25 / 0 | 25 / 0 | 25 / 0 |
| P6. Replicas agree | 2,208 / 0 | 1,430 / 0 | 1,657 / 0 |
| P7. Whole or refused, and in time | 288,411 / 0 | 230,325 / 0 | 194,426 / 0 |
| P8. Groups are independent | 27,138 / 0 | 20,060 / 0 | 9,484 / 0 |
| P9. A follower's copy is exact | 48,348 / 0 | 32,795 / 0 | 37,199 / 0 |
| P10. Messages and timers run once | 127,049 / 0 | 108,867 / 0 | 83,325 / 0 |
| P11. Overload | 7,419 / 0 | 12,259 / 0 | Not tried |
| Stored fields and `--erase` | 9,298 / 0 | 7,000 / 0 | 5,483 / 0 |
| Declared tables | 835 / 0 | 506 / 0 | 517 / 0 |
| Backups, final ones too | 6,970 / 0 | 8,732 / **3** | 7,220 / 0 |
| Proofs and their epochs | 621 / 0 | 492 / 0 | 429 / 0 |
| Moves, reshardings and changes of nodes | 142,320 / 0 | 128,373 / 0 | 130,443 / 0 |
| Callbacks, failed messages and cancels | 67,070 / 0 | 56,181 / 0 | 40,259 / 0 |
| Updates' reads, and ids | 44,193 / 0 | 28,261 / 0 | 33,158 / 0 |
| Only the documented refusals | 105,846 / 0 | 101,714 / 0 | 77,775 / 0 |
| Rows that expire | Not tried | 7,759 / 0 | Not tried |

| What is new | Its evidence |
|---|---|
| A shared node's failure costs each of its groups one replica | In 7302 faults struck whole nodes, also with empty and damaged disks, and once without one replica's folder. Groups, replicas and readers came and went, and a node was replaced |
| Rows on disk give the same answers | In 7302 the replicas counted 1.8 million page loads and 480,530 misses |
| A damaged page is copied from a peer | Page files were damaged once in 7302, which counted 4 repairs, and once in 7303 |
| Timekeepers keep the order (P3), and groups outlive them (P8) | 7302 passed through at least 14 eras, and once killed a majority of the timekeepers on purpose. 7303 passed through at least 9 |
| A row never expires early, stays if it has no time, never returns, and goes in the end | In 7302, `rows_expired` counted 1,693, with a lifetime of 3 s. Early means by over 250 ms. How late they went was not judged |
| Compiled reads give the same answers | Only 7303 had them. It counted 56,392 |

One flood of updates without a breach does not show that bug 259 is gone. No run changed the layout, or had compiled reads with shared nodes or a small cache.

## The faults

Nodes were killed, paused, cut off (also one way, or in part), delayed, flooded, given wrong clocks and slow or failing disks, and restarted on empty, old or damaged disks.
Meanwhile an operator moved and resharded, changed groups, replicas and readers, deployed, rolled back with `--erase`, and backed up. The upgrades ran under load, with kills.
Some clients were behind a proxy that resent their updates unannounced. Each run ended with a final backup under load, which was restored to groups of 7.

## The breaches

| Rule | Cause |
|---|---|
| 13 honest proofs failed | [Bug 510](bug-510-upgrade-reads-part-of-log.md), which is fixed. In the last run all 175 proofs held |
| P11: 35 refusals in a flood of updates came after over 1 s | [Bug 259](bug-259-sustained-flood-refused-late.md), which is open |
| 276 cancels were too late, at a stamp before their timer's time | The machine's own wall clock leapt ahead several times, by at least 30 s under load, and this rule takes stamps for the time of day. By the clients' clock 269 of those timers were due, and the other 7 were waiting during a leap. Timers follow a majority's clocks, so no promise broke. The leaps also blunted that run's check for early timers |
| Seed 7302: 3 restored clusters refused the connection that was to try an old token | [Bug 720](bug-720-removed-groups-take-the-first-ports.md), which is fixed: no node listened on `--port`. Restored again with the fix, all three answered `bad_token` there |
| Excused: 2 late replies; 5 refusals after 1.0 to 1.1 s; 1 timer 0.18 s early | That node was frozen; the machine was saturated; a whole group had started unheard, with wrong clocks |

A trial on four saturated cores, with a flood just after the upgrade, also broke P11: 14 updates that were sent 3.0 to 3.5 s after the flood took up to 1.2 s.

## What it does not judge

- Rules about time allow 250 ms more than the promise. Most excuse a saturated machine, and a node's first 12 s. Calls through the proxy are not timed.
- `kill -9` leaves the page cache, so a missing sync cannot show. `cx.now()` in an answer is not judged.
- Only a minority's disks were ever old, so messages' names were not tried against a whole group's loss, nor was `force-election`.
- It has no TLS, no revoked keys, no TypeScript client, no data of 0.1.0 or 0.2.0, and no more than five groups.
