# The fixes for 0.5.0

`bugs/` has 116 new files, numbered from 1300. [Open bugs](open-bugs.md) has what is left.

## Who found what

Three testers (models) worked on 0.4.0: on its record of requests, its clients and its operator's tools. Together they showed 16 new bugs, of which 1470 is open.
Eight more each read one family of fixes and tried to break it. All but the tester of starts and the upgrade found something, so the list is not complete.

Fixes caused bugs 1350, 1356, 1374, 1396 and 1428, which are fixed, and 1464 and 1473, which are open. No tester has tried the fixes of 1356, 1357 or 1432.
Bug 1335 has no test, and was not reproduced. The time that the fixes cost has not been measured.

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

## Not begun

- The simulator's run with all features on the same tables, and the checks that were loosened for 0.4.0.
- A name for each history, and mending torn atomic updates.
- Memory, sick disks, one caller's share, the demo's pages, and the manual's contradictions.
- Expected failures for the open bugs that were found only by reading.
