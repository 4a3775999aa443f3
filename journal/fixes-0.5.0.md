# The fixes for 0.5.0

| | Bugs |
|---|--:|
| Fixed, each with a new file in `bugs/`. Some of those name a remainder | 315 |
| Caused by one of these fixes, as far as is known. 2105 is open, and 1506 and 1509 in part | 35 |
| [Open](open-bugs.md), and shown by a script or a test | 25 |
| Rows of remainders and limits that have no test | 82 |
| Rows of suspects that nobody has shown | 25 |

Every landing's testers found new bugs, also in its last minutes, so more are to be expected.

## Who found what

Three testers (models) worked on 0.4.0: on its record of requests, its clients and its operator's tools. Together they showed 16 new bugs.
Eight more each read one family of fixes and tried to break it. All but the tester of starts and the upgrade found something, so the list is not complete.

Fixes caused bugs 1350, 1356, 1374, 1396 and 1428, which are fixed, as are 1464 and 1473. No tester has tried the fixes of 1356, 1357 or 1432.
Bug 1335 has no test, and was not reproduced.

[A record under faults](promises-checked-0.5.0.md) was checked before the last four fixes. [Changed checks](changed-checks-0.5.0.md) have their own page.

## The scripts

They ran in two parts, on a machine whose load was mostly above twice its cores. At `307eda64`, 208 passed. At `d6d8ff7c`, the 111 of fixed bugs passed,
and so did 205 of the 212 others that are not expected to fail. At `c642067e`, the 24 that force an election passed. These are the seven:

| Script | What happened |
|---|---|
| `tokenless-calls-are-refused` | It asserted bug 1409, and was changed |
| `nginx-restart-fails-calls` | Two calls failed in each of two runs. It passed on quieter cores. Not traced |
| `shared-nodes-keys` | A proof missed its deadline. Not traced |
| `large-proof-flood` | Ten proofs were `unavailable`. It failed for 0.4.0 too |
| `stranded-timers-overtaken` | 0.2.0's own command failed in the set-up, twice |
| `long-reads-starve-modest-proof`, `relayed-overload-leaves-doubt` | Their set-ups failed. Not traced |

`leftover-prepared-wipes-replica` and `repeated-upgrade-succeeds-too-soon` name the cluster version, so their first forms, which wait for version 4, cannot run.

## Unsteady tests

`BackupTest` had bug 1414. `PrepareTest` and `StalledUpdatesTest` each failed once on a crowded machine, by bug 1430. Seed 27 of `RunTest` had bug 1425.
About one simulated seed in a hundred retried a user's documented limit for ever. Any change gives the seeds other histories, so a rare failure such as that of seed 291 can still reach `RunTest`.

## The second landing

Three testers (models) who began on `0c69324c` showed 23 bugs, and four testers of the new fixes showed 19 more. The simulator's [market run](market-run.md) found two, and a failed test led to bug 1638.
Fixes caused bugs 1505, 1506, 1516, 1546, 1550, 1624, 1639 and 1666, which are fixed, as is 1509.
No tester has tried the fixes of 1008, 1464, 1511, 1515 to 1517, 1520, 1521, 1561, 1562, 1580, 1581, 1621, 1624, 1628, 1630, 1639, 1666, 251 or 280, and those of 1501 to 1505, 1507 and 1633 to 1638 were only read.
[Some bugs have no fix](no-fix.md). [The loosened checks](loosened-checks.md) have their verdicts.

`LogCommandTest` failed once, and its cause is not known. 

577 scripts ran on a saturated machine, at `96594df5` or `1ad9e429`. Fourteen failed that are not expected to. Nine of those passed one more run on quieter cores, and were not traced:
`drain-cuts-upload`, `old-disk-one-replica`, `prepared-node-goes-back`, `old-proof-of-refused-read`, `stranded-timers-overtaken`, `indexes-through-changes`, `long-reads-refuse-updates`, `slow-group-refuses-others-updates` and `leading-node-fails`.
`votes-meet-failing-disks` twice found no fault in a vote, so it checks nothing for now. `half-dropped-timers-move-away`, `costly-overload-leaves-doubt`, `cheap-updates-shed-behind-costly` and `excess-refused-late` were not run again.

## Later fixes of that landing

Three testers (models) who began on `03184e82` showed 13 bugs, two of them losses. Five testers of the new fixes showed 15 more, of which 1806, 1810 and 1883 are open.
Fixes caused bugs 1763, 1801, 1803, 1805 to 1808, 1810, 1820, 1885 and part of 1861. No tester has tried the fixes of 1809 or 1860 to 1891.
Those of 134, 1348, 1356, 1357, 1373, 1665, 1700, 1701, 1704, 1720, 1743 to 1746, 1748, 1763, 1780, 1800 to 1803, 1805, 1807, 1808, 1820 to 1826 and 1841 were only read.
The assertions for 1821 were not seen to fail, and 1823's only test is its script.

At `aab3e51f`, after the last fix, `lost.py --seed 916282` passed. `run.py --seed 916281` **failed**: two right answers named one group too many among their heights.
Its 27 breaches that are called `known` were read. Neither run showed a wrong value, or a loss outside a lost time.

606 scripts ran on a saturated machine, each at `03184e82`, `f197ece2` or `f93c600d`. 6 failed on bugs that their fixers have since seen pass. These others failed, and were not traced:

- On their check: `power-cut-ends-majority`, `erased-field-stays-erased`, `layout-survives-kills`, `leading-node-fails`, `drain-cuts-upload`, `proof-flood-collapses`, `guessing-handler-holds-row-for-long`.
- In their set-up, or by the time limit: `excess-refused-late`, `heavy-proof-flood`, `relayed-overload-leaves-doubt`, `costly-overload-leaves-doubt`, `sustained-flood-refused-late`, `overload-leaves-updates-in-doubt`, `half-dropped-timers-move-away`, `lost-deployment-denies-seen-method`, `load-skips-rows-in-reshard`, `long-reads-starve-modest-proof`, `stranded-timers-overtaken`.

The control of `lone-node-hides-leap-from-replace` failed its set-up.

The tester of the record found these promises weaker than in 0.4.0's manual, which is not settled: P1f, R10, G7, H4, C2, V2, V5, S4, S5, S15, S23, S26, A8, P10c and K5.

## The third landing

Three testers (models) who began on `1cf55d60` showed eight bugs, 2010 to 2017, two of them losses. Each lost much of its hour to interruptions.
Of 843 usual seeds at that commit, one failed, on bug 1941. Of 504 market seeds, six failed, five of them on bugs 1942 to 1944. So a change that gives the seeds other
histories can fail `MarketRunTest`.

The record ran before the fixes, on separate nodes in groups of three. `midway.py` passed seeds 5103 and 5104, with 38 losses amid moves, reshardings and backfills.
No error was planted to test its checker. `run.py --seed 916281` passed with two groups, which does not settle its earlier failure.

637 scripts ran at `1cf55d60` on busy cores, and 615 passed. Of the others, 17 are expected failures. These are the rest:

| Script | What happened |
|---|---|
| `killed-while-cleaning-old-files` | A replica stopped with a full disk while it copied the state. Not traced |
| `wide-flood-delays-small-calls` | One of 12 small calls failed, and eight took over 1 s. Not traced |
| `half-dropped-timers-move-away`, `apart-group-waits-for-dead-move` | Their set-ups failed. Not traced |
| `prepared-node-goes-back` | It took no reply for a stale one. A lone node opens its port 2 s late, so the script now waits for the first reply |

So 17 of the 18 scripts that had failed before passed once, which does not explain those failures. By the code, `erased-field-stays-erased` is one line short if its
timer runs while the second jar is still deployed, whose constructor drops that line.

A tester found nothing in the fixes of 1460 and 1901.

## The fourth landing

It fixes 53 bugs. Three testers (models) began on `d739529b`: of the record, of the core and the clients, and of the operator's tools. They showed nine bugs, among them
the wrong answers of 2101 and 2106. Five more testers tried this landing's fixes, and showed 14 bugs. The tester of the last record showed what is left of bug 251.
Fixes caused bugs 2103, 2105, 2124, 2142, 2171, 2174 and 2175. The first fix of 1944 was undone.

The operator's tester upgraded loaded clusters of all four releases, mostly at `d739529b`, and opened their data, backups, tokens and proofs. Nothing was lost.
One record across an upgrade failed a rule about minorities, probably by its own harness, and was not run again.
[The last record](promises-checked-0.5.0.md) ran after the last fix.

The fixes of 1806, 1810, 1900, 1902, 1941 and 2000 held. Those of 2122, 2141 and 2102 were only read by their testers, or tried only by their scripts.

Those of 2115, 2145 and 2153 met only their own scripts, and the tester of 2173 to 2175 had under 20 minutes.
The demo ran from the built package, outside the checkout.

### Changed checks

| Check | Second reader's verdict |
|---|---|
| Simulated backups wait for ready replicas | As strict |
| The market run excused messages that were passed on | Looser. It now owes their run |
| The recorder dates its resent calls | Looser after a forced election, since no try then ran. It now takes the date from a refusal, and planted errors are caught |
| `ResendingProxy` accepts "too old" | Slightly looser. `RunTest` now requires barred calls |
| `half-dropped-timers-move-away` has a later timer, and `erased-field-stays-erased` fails its set-up if its timer is due too soon | As strict |
| The market's model lets an index scan lack an erased field, in all of its rows, until the field's return has answered | Looser, and it does not ask which jar the caller ran. `MarketModelTest` bounds it |
| `LostEntriesTest`'s resharding case has a reader as its witness | It no longer covers a voter as witness |
| `killed-at-each-step-of-upgrade` counts renames across threads. It reaches the same ten kills as before | None has read it |
| Tests of `replace` that gained a flag, and the scripts of hung folders | As strict. `hung-folder-stops-start` hangs no replay of a real batch |

### Promises that are weaker than in 0.4.0's manual

Most new refusals replace a wrong answer, and the changelog names them. These four excuse a breach, and only the first and third have an argument that [no fix is possible](no-fix.md).

| Promise | What the manual now admits | Bug |
|---|---|--:|
| P1f | A group on old disks must give up updates of a shard that had left | 1506 |
| P8a | On shared nodes, one group's flood has another's long reads refused | 2105 |
| P10c | A group of one that starts alone follows its own clock | 1361 |
| P10a | After a lost merge, split or move, messages are kept as failed, with no callback | 1860 to 1862 |

The manual keeps K5 and the 300 ms of a slow leader's hand-over, which the open bugs 2107 and 251 break.

### Scripts and seeds

663 scripts ran once or more, on saturated cores, at `d739529b`, `f36455ab` or `f1ff6a29`. Only 365 of them ran at `f1ff6a29`, which has the last fix, beside the 40 of CI.
`state-of-ten-heaps` did not run. These failed, and are not expected to:

| Script | What happened |
|---|---|
| `shared-nodes-grow`, `layout-survives-kills` | A proof missed its deadline. Each passed later. Not traced |
| `long-scans-starve-updates` | Only 616 of 1,500 updates were acknowledged. It passed later |
| `starved-reader-loses-track` | It showed bug 812 twice |
| `new-group-misses-half-deployed-shard` | A new node did not start once. It passed before and after. Not traced |
| `excess-refused-late`, `costly-overload-leaves-doubt`, `relayed-overload-leaves-doubt`, `overload-leaves-updates-in-doubt`, `slow-backup-fills-the-disk` | Their set-ups failed, so they checked nothing |
| `half-dropped-timers-move-away`, `erased-field-stays-erased`, `killed-at-each-step-of-upgrade` | They were changed as above, and then passed |

At `f1ff6a29`, the 750 usual seeds from 920,000 and the 200 market seeds from 20,000 passed. At `3ea71b18`, the 91st seed from 910,000 failed: `Librarians` deploys to a restored
cluster while a resharding is under way there, and is refused. That looks like the check's fault, and was not mended.
With the first form of 2106's fix, `LateFramesTest` counted 501 questions where it allows 499, so another change of histories may fail it.

## What the fixes cost

Each commit ran three times, in turn, on a machine with 32 cores of AMD EPYC that ran nothing else. Every page was checked, and none was wrong. The third run of `83d5282c` waited much for the machine's host.

    ./stillframe bench workloads/peak.toml --groups 6 --replicas 3 --readers 1 --readers-apart --rate 10000 --scale 0.01 --warmup 40 --seconds 20

| Commit | CPU for a page, µs | Pages' p99, ms | Updates' p99, ms |
|---|--:|--:|--:|
| `cb5cb690` | 392, 392, 351 | 4.3, 4.2, 3.9 | 27.8, 26.8, 26.4 |
| `83d5282c` | 360, 376, 412 | 4.0, 4.3, 4.4 | 26.6, 26.8, 27.1 |

The difference lies within the runs' spread. The README's cluster of 12 groups of 7 was not timed again.

## Not done

- Each of the eight undone fixes has been caught by the market run, but only six at its latest form.
- The drill on shared nodes, and late refusals under overload. `state-of-ten-heaps` has run only in two parts.
- Expected failures for the open bugs that were found only by reading, and for 251, 812 and 1361.
- Any fix of 870, 320, 73, 1661 or 1020, and the callbacks of 1860 to 1862.
- 20,000 seeds on the last code, five runs of CI on one commit, and the timing promises on a quiet machine.
