# The promises, checked under faults for 0.4.0

No run showed a loss or a wrong answer. Each figure is checks / breaches, and brackets count further breaches that have an excuse. [The breaches](#their-breaches) are all of time limits.

| Promise | Evidence | Seed 7501 | Seed 7502 | Seed 7503 |
|---|---|--:|--:|--:|
| P1. Updates last, and run once | Every row after a restart and in backups; retries, also by a proxy; cut-off minorities | 1,007,779 / 0 | 981,789 / 0 | 1,038,262 / 0 |
| P2. Answers are exact | Each answer and its heights, against the model at its frame | 1,241,207 / 0 | 912,949 / 0 | 820,067 / 0 |
| P3. States really existed | No effect before its cause; order by the clients' clock | 379,679 / 0 | 341,203 / 0 | 226,331 / 0 |
| P4. Time does not run backward | Tokens, `fresh`, and the 2 s limit | 283,925 / 0 | 255,275 / 0 | 179,953 / 0 |
| P5. Reads change nothing | Whole tables hold no row that nobody wrote | 35 / 0 | 35 / 0 | 35 / 0 |
| P6. Replicas agree | Digests, disputes, and what updates read | 1,528 / 0 | 1,552 / 0 | 533 / 0 |
| P7. Reads are whole or refused | Cycles, depth, caught refusals and deadlines | 325,316 / 0 | 308,650 / 0 (+62) | 204,916 / 0 (+4) |
| P8. Groups are independent | 40 calls a second to each group, through the others' faults | 27,507 / **2** (+1) | 14,169 / 0 | 21,829 / 0 (+19) |
| P9. A follower's copy is exact | Each page and change, against the model | 42,325 / 0 | 40,948 / 0 | 25,196 / 0 |
| P10. Messages and timers run once | Counts, order over two hops, and no early timer | 147,141 / 0 | 148,983 / 0 | 102,840 / 0 |
| P11. Overload ends within 3 s | Floods from 800 connections; the excess is refused within 1 s | 16,302 / **3** | Not tried | Not tried |
| P12. Atomic updates are serializable | Transfers have whole sums, and one serial order | 177,866 / 0 | 161,444 / 0 | 89,678 / 0 |
| P13. A watch is current, or says that it is stale | Every held answer after every event; `fresh_ms`; the Java client's `stale` | 484,527 / 0 | 374,685 / 0 | 251,687 / 0 |
| An index is its table, and a unique key has one holder | Scans and cursors, also of an index that deployments add and remove; each `key_taken` | 34,050 / 0 | 29,066 / 0 | 21,409 / 0 |
| A backfill visits each row once | Every row seen, with killed, doubled and atomic backfills | 809,290 / 0 | 549,485 / 0 | 486,377 / 0 |
| An export shows one frame | Whole files of three services, as JSON lines and CSV | 56 / 0 | 56 / 0 | 32 / 0 |
| Not in the release, since `12b2eca1` took it out: `restore --at` gives that moment | Random times of a backup that was killed often. Its rows count under P1 | 15 / 0 | 13 / 0 | 11 / 0 |
| Backups hold what was acknowledged | Restored copies, and a final backup under load | 9,715 / 0 | 11,761 / 0 | 8,846 / 0 |
| Rows expire, and never early | Rows with a lifetime of 3 s | 8,718 / 0 | 7,973 / 0 | 3,744 / 0 |
| A stored field lasts until `--erase` | Rollbacks past a field | 11,418 / 0 | 11,200 / 0 | 4,715 / 0 |
| A call keeps to its shard key's rows | Calls that name another key's row | 593 / 0 | 569 / 0 | 395 / 0 |
| Proofs hold, and forgeries fail | Each proof, and a changed copy of it | 1,242 / 0 | 1,015 / 0 | 672 / 0 |
| Moves, reshardings and changes of nodes lose nothing | Rows, answers and the commands' outcomes | 172,139 / 0 | 172,111 / 0 | 153,518 / 0 |
| Callbacks run once, and failed messages are kept | Also cancels and retries | 72,586 / 0 | 72,470 / 0 | 45,934 / 0 |
| An update's reads are current, and ids are unique | Each update's reply | 31,732 / 0 | 31,893 / 0 | 11,196 / 0 |
| Only the documented refusals occur | Each failure's code | 111,805 / 0 | 125,361 / 0 | 95,090 / 0 |

A tester (a model that wrote none of Stillframe) recorded what clients sent to real processes and got back during [faults](#the-faults). It checked that record against a model of the
applications, which is built from the record alone. The recorder is not in this repository. See also [what it does not judge](#what-it-does-not-judge).

## The last runs

Each seed ran once, on a machine of 32 cores that other work shared. Commits later than those named here were not checked in this way.

|  | Seed 7501 | Seed 7502 | Seed 7503 |
|---|--:|--:|--:|
| Commit | `f688990b` | `f688990b` | `f688990b` |
| Groups at the start | 3 of 3 | 2 of 5 | 4 of 3 |
| Nodes | Separate | Separate | 6 shared |
| `page_cache_kib`; `checkpoint_bytes` | Defaults | Defaults | 256; 512 KiB |
| Began on | 0.4.0 | 0.3.0 | 0.4.0 |
| Seconds of faults, besides an upgrade | 294 | 275 | 274 |
| Faults | 25 | 23 | 19 |
| Floods among them | Updates and reads | None | None |
| Load average at the start; at the end | 1; 97 | 64; 155 | 97; 50 |
| Backfills finished | 10 | 8 | 4 |
| Transfers acknowledged | 3,698 | 3,634 | 713 |
| Exports | 14 | 14 | 8 |
| Exports that failed | 0 | 0 | 0 |
| Moments restored | 2 | 2 | 2 |
| Answers that a watch's event carried over | 208,050 | 151,296 | 109,700 |
| Times that the Java client was found saying `stale` | 876 | 407 | 2,441 |
| `page_misses` | 0 | 0 | 222,787 |

### Their breaches

| Breach | Cause |
|---|---|
| Seed 7501, P8: two updates took 0.76 and 0.78 s | Each was sent within 15 ms of its group being cut off from all others, or ceasing to hear them. That fits a loss of the timekeepers, for which P8 allows under 1 s. The recorder allows only 750 ms, and did not note who the timekeepers were |
| Seed 7501, P11: 3 of 10,231 refusals in a flood of updates took 1.06 s | All three were sent in the flood's first 50 ms, and the cores were 93% busy. Probably [bug 259](bugs/bug-259-sustained-flood-refused-late.md), which is open |
| Excused: one slow update in seed 7501; 62 late replies in 7502; 4 late replies, 17 slow updates and 2 long pauses of updates in 7503 | The machine was saturated, so these runs say less about time than about data |

Three shorter trials, seeds 7490 to 7492, came first. Two passed. Seed 7491 failed only because its clients watched a method that its jar lacked, which was the tester's mistake.
The trials found that `backup --list` required a `--cluster` that it did not use. That option left the release with continuous backups.

### The rules catch damage

Records of the trials were damaged in 30 ways, one at a time, and each was caught by the rule meant for it. The rules for P1 to P11 had caught 30 other kinds before, and those for P12 another 13.

| Subject | The damage |
|---|---|
| Watched answers | A wrong balance; a missed change; a first event that lacks an answer; another release's answer; a watched clock that stands still |
| Streams | A frame that goes back; one before the token; a `fresh` start that is 2 s old; `fresh_ms` 1 s too long; an end in `not_found` |
| The Java client's watch | It hides that it is stale; it shows half a transfer |
| Indexes | A missing row; wrong order; a cursor that skips; a half-filled index; a scan that is 4 s old; a restored index that lacks a row |
| Unique keys | A key given twice; a free key refused |
| Backfills | A row visited twice; one skipped; an update overwritten; an atomic step torn |
| Exports | Half a transfer; a row twice; a frame from before the command; a failure that leaves its folder |
| Moments | One later than its time; one 15 s too early |

## Earlier runs

Each cell has checks / breaches. Brackets count further breaches that have an [excuse](#the-earlier-runs-breaches). The runs had eight cores of a busy machine.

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

### With timekeepers, shared nodes and page files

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

### With reuse, readers' disks and atomic updates

Each seed below ran once on `12147c39`, and none showed a loss or a wrong answer. The machine's 32 cores were saturated, at a load average of up to 210, and all runs but 7405 had a low priority.
So they say little about time (P7's deadlines, P8 and P11).

| | Seed 7401 | Seed 7402 | Seed 7403 | Seed 7404 | Seed 7405 |
|---|--:|--:|--:|--:|--:|
| Groups, and time under load | 4 of 3, 300 s | 3 of 3, 100 s | 2 of 5, 300 s | 4 of 3, 280 s | 3 of 3, 200 s |
| Nodes | 6 shared | Separate | Separate | 6 shared | Separate |
| `page_cache_kib`; `checkpoint_bytes` | 256; 512 KiB | Defaults | Defaults | 256; 512 KiB | Defaults |
| `--store-mb` of the small readers | 2 | 4 | 4 | 4 | 4 |
| Floods | One of updates | One of updates | One of reads | One of reads | None |
| Faults | 23 | 4 | 11 | 17 | 15 |
| P1. Updates last, and run once, also behind a proxy | 775,053 / 0 | 482,512 / 0 | 689,895 / 0 | 659,792 / 0 | 606,121 / 0 |
| P2. Answers are exact | 959,848 / 0 | 268,300 / 0 | 576,741 / 0 | 713,490 / 0 | 346,140 / 0 |
| P3. States really existed | 265,691 / 0 | 81,796 / 0 | 206,907 / 0 | 195,324 / 0 | 118,147 / 0 |
| P4. Time does not run backward | 180,107 / 0 | 59,875 / 0 | 155,783 / 0 | 151,451 / 0 | 86,441 / 0 |
| P5. No row that nobody wrote (whole tables) | 25 / 0 | 20 / 0 | 25 / 0 | 25 / 0 | 25 / 0 |
| P6. Replicas agree | 1,468 / 0 | 397 / 0 | 796 / 0 | 531 / 0 | 292 / 0 |
| P7. Whole or refused, and in time | 232,072 / 0 (+41) | 74,927 / 0 (+20) | 185,281 / 0 (+208) | 172,938 / 0 (+221) | 96,589 / 0 |
| P8. Groups are independent | 25,581 / **5** (+277) | 5,046 / 0 (+5) | 8,472 / 0 (+12) | 14,467 / 0 (+238) | 17,414 / 0 (+43) |
| P9. A follower's copy is exact | 39,022 / 0 | 14,676 / 0 | 26,579 / 0 | 15,626 / 0 | 15,393 / 0 |
| P10. Messages and timers run once | 108,075 / 0 (+2) | 28,414 / 0 | 88,803 / 0 | 76,016 / 0 | 38,635 / 0 |
| P11. Overload | 10,574 / 0 | 5,780 / **386** (+797) | 5,095 / 0 | 5,707 / 0 (+55) | Not tried |
| P12. Atomic updates are serializable | Not tried | 37,960 / 0 | 101,038 / 0 | 81,092 / 0 | 135,073 / 0 |
| Stored fields and `--erase` | 8,347 / 0 | 3,073 / 0 | 8,203 / 0 | 5,312 / 0 | 4,341 / 0 |
| Declared tables | 688 / 0 | 118 / 0 | 417 / 0 | 397 / 0 | 293 / 0 |
| Backups, final ones too | 11,166 / 0 | 9,877 / 0 | 9,242 / 0 | 10,335 / 0 | 7,500 / 0 |
| Proofs and their epochs | 426 / 0 | 222 / **4** | 699 / 0 | 633 / 0 | 363 / 0 |
| Moves, reshardings and changes of nodes | 127,538 / 0 | 87,950 / 0 | 117,794 / 0 | 113,237 / 0 | 106,353 / 0 |
| Callbacks, failed messages and cancels | 54,386 / 0 | 11,255 / 0 | 45,377 / 0 | 36,111 / 0 | 19,608 / 0 |
| Updates' reads, and ids | 26,566 / 0 | 8,724 / 0 | 16,933 / 0 | 10,704 / 0 | 7,082 / 0 |
| Only the documented refusals | 101,021 / 0 | 44,832 / 0 | 84,195 / 0 | 79,135 / 0 | 57,590 / 0 |
| Rows that expire | 7,880 / 0 | 1,673 / 0 | 4,321 / 0 | 2,709 / 0 | 3,893 / 0 |

The new paths did run. The first two rows below come from the record, and the others from the nodes' counters, which miss what a process did just before it was killed.
The counters cover all applications together. The shared nodes also counted 270,181 and 147,159 `page_misses`.

| | Seed 7401 | Seed 7402 | Seed 7403 | Seed 7404 | Seed 7405 |
|---|--:|--:|--:|--:|--:|
| Transfers acknowledged | Not tried | 1,072 | 2,078 | 595 | 5,976 |
| Sums read over several groups | Not tried | 7,362 | 20,694 | 21,514 | 16,851 |
| `reads_compiled` | 90,072 | 26,207 | 79,500 | 79,086 | 38,020 |
| `calls_reused` | 80,956 | 24,009 | 78,304 | 58,477 | 24,155 |
| `results_outdated` | 56,990 | 21,308 | 51,183 | 59,916 | 26,482 |
| `store_disk_reads` | 10,973 | 12,759 | 24,802 | 25,836 | 25,866 |
| `loans_recalled` | Not tried | 408 | 600 | 472 | 6,450 |
| `general_reads_lent_rows` | Not tried | 861 | 2,418 | 2,379 | 3,749 |

For P12, clients moved money within 1,000 families of eight accounts, which lay in several groups and outgrew the small readers' stores. Two families got nearly half of the transfers.
A transfer read one account and a range of its entries, and then changed two or four others. Some threw after their writes, or caught a callee that did. Plain updates changed the same rows.
The accounts' shards were moved in every run that had them, and resharded in 7403 and 7405. Seed 7402's record was then damaged in 13 ways, and each was caught by the rule meant for it.

| Rule | The damage that it caught |
|---|---|
| Every read finds a family's sum whole | Half a transfer |
| Balances are those of the read's frame | Wrong balances with the right sum |
| A read misses no transfer that is due, in whichever group that began | A `fresh` read that is 1 s old |
| Each change sees exactly the changes before it | A wrong earlier balance |
| A row and a range that were only read hold until the commit | A true state that is one version old |
| One serial order explains all updates | A cycle |
| A retry gets the first reply | Another frame |
| A transfer ends as its code says | A caught refusal that reaches the client |
| Each acknowledged transfer is applied once, also after a restart and in backups | An entry twice; an entry missing from a backup |
| Any other transfer leaves nothing | A refusal of one that committed |
| All balances are right in the end | A wrong one after a restart |
| A follower's balances are those of its frame | A lost batch |

Every transfer had a key. None was a message's handler or ran during the final backup, and their application was deployed only once. No reader's file of rows was damaged.
Seed 7404 acknowledged only two transfers a second, and its record was not kept, so the cause is not known. In 7405, which had 32 such clients instead of 8, they stalled only after a whole group was killed.

Three more runs followed, and none had a loss or a wrong answer. Seed 7406, on shared nodes, failed P8: four updates took 0.79 to 0.95 s while three other nodes were paused. Seed 7407 passed with three floods.
Seed 7408 passed on `0cf03c54`, with 16 faults on shared nodes.

## The faults

Nodes were killed, paused, cut off (also one way, or in part), delayed, flooded, given wrong clocks and slow or failing disks, and restarted on empty, old or damaged disks.
Meanwhile an operator moved and resharded, changed groups, replicas and readers, deployed, rolled back with `--erase`, and backed up. The upgrades ran under load, with kills.
Some clients were behind a proxy that resent their updates unannounced. Each run ended with a final backup under load, which was restored to groups of 7.

## The earlier runs' breaches

| Rule | Cause |
|---|---|
| 13 honest proofs failed | [Bug 510](bugs/bug-510-upgrade-reads-part-of-log.md), which is fixed. In the last run all 175 proofs held |
| P11: 35 refusals in a flood of updates came after over 1 s | [Bug 259](bugs/bug-259-sustained-flood-refused-late.md), which is open |
| 276 cancels were too late, at a stamp before their timer's time | The machine's own wall clock leapt ahead several times, by at least 30 s under load, and this rule takes stamps for the time of day. By the clients' clock 269 of those timers were due, and the other 7 were waiting during a leap. Timers follow a majority's clocks, so no promise broke. The leaps also blunted that run's check for early timers |
| Seed 7302: 3 restored clusters refused the connection that was to try an old token | [Bug 720](bugs/bug-720-removed-groups-take-the-first-ports.md), which is fixed: no node listened on `--port`. Restored again with the fix, all three answered `bad_token` there |
| Excused: 2 late replies; 5 refusals after 1.0 to 1.1 s; 1 timer 0.18 s early | That node was frozen; the machine was saturated; a whole group had started unheard, with wrong clocks |
| Seed 7401, P8: 5 updates of a group that no fault struck took over 750 ms | The two that were examined took 0.9 and 1.0 s, while that group changed its own leader. The cores were 93 to 96% busy, and the excuse begins at 95% |
| Seed 7402, P11: 384 refusals in a flood of updates took 2.0 to 3.3 s, and in two of its seconds none of the flood was served | Probably [bug 259](bugs/bug-259-sustained-flood-refused-late.md), on starved nodes. It was not repeated on a quiet machine |
| Seed 7402: 4 forged proofs held | The recorder's forgery left those four answers unchanged. With that mended, all 74 forgeries of the same record failed |
| Excused in seeds from 7401: late or refused calls; 2 early timers | The machine was saturated; a whole group had started unheard, with wrong clocks |

A trial on four saturated cores, with a flood just after the upgrade, also broke P11: 14 updates that were sent 3.0 to 3.5 s after the flood took up to 1.2 s.

## What it does not judge

- Rules about time allow 250 ms more than the promise. Most excuse a saturated machine, and a node's first 12 s. Calls through the proxy are not timed.
- `kill -9` leaves the page cache, so a missing sync cannot show. `cx.now()` in an answer is not judged.
- Only a minority's disks were ever old, so messages' names were not tried against a whole group's loss, nor was `force-election`.
- It has no TLS, no revoked keys, no TypeScript client, no data of 0.1.0 or 0.2.0, and no more than five groups.
- It has no end users, no browser and no `@WasInt`. It keeps 28 streams of watches open, and its indexed table has 2,000 rows.
