# The first fixes for 0.7.0, and how they were checked

The fixes are bugs 3300 to 3553 in [`bugs/`](bugs), with 2152, 2503, 2670, 2962, 3131, 3251, 3260 and 3261. [The open bugs](open-bugs.md) has what they leave.

## Testers

Three testers (models) looked for new bugs in the core, the clients and the operator's tools, and found twelve. The worst ran acknowledged updates twice (3483).

Seven more each took a family of fixes that they had not written. They found 26 bugs, about half of them made by a fix, and the rest where a fix had stopped short.
Two of those were losses (3412 and 3413), and each is now fixed only in part.

A last tester took the repairs of old disks, repairs, messages and keys. It found one more loss that they leave (3416), and one small bug (3345). Its run of the recorder at `4fd282f8`, seed 90417, passed.
The repairs of outside calls, `put --file` and `replace` had no tester of their own, though the scripts that had shown those bugs now pass.

## The record against the promises

Another tester (a model) listed the promises, and ran [the recorder](../system-tests/src/test/recorder/README.md), unchanged. No record showed a loss, a wrong answer or a crash.

| Seed | Cluster | Result |
|--:|---|---|
| 7601 | Groups of 3 on separate nodes, with TLS, zones, spares, an archive, and changes of groups and replicas | Passed. 78 late replies or gaps were excused, since the cores were full |
| 7602 | Seven lost majorities | Passed |
| 7603 | Groups of 5 on shared nodes, with a cache of 64 KiB, `replace`, and an empty majority | **Failed P8d.** One cut of a zone stopped three groups for 1.31 to 1.49 s, where 1.25 s is allowed |
| 7604 | `43656bff` on shared nodes, with TLS, zones, five replacements, a repair and an archive | Passed |
| 7605 | Only cuts of zones, under a light load | Passed, with gaps of up to 1.21 s. 0.6.0 had up to 1.02 s |

The failure is not cleared. The cores were 92% busy, and the majority that was left had a node which had served for 3 s.
The records did not judge P11, upgrades, majorities on old disks, missing syncs, `layout`, or users and keys. They came before the fixes of 3370 to 3372, 3412 to 3414, and 3503.

## The upgrade

At `4fd282f8`, `upgrade-with-no-pause` took the real 0.6.0 forward, back, forward and through `upgrade` under its checked load, and no call failed.

## Seeds

At `461efad3`, 200 market seeds passed. A sweep of random seeds ended after 346, of which one failed P8 (bug 3622).

## Checks that changed

| Check | Change | A second reader's verdict |
|---|---|---|
| `MemoryDisk.crash` | It no longer tears an overwrite of one sector | Weaker, and accepted. The promises now state that assumption |
| `SimulatedCluster.reach` | An epoch may be skipped | Too weak at first. It now requires the same seats, and every other rule |
| `KeyRun`, `MarketBills` | New exemptions beside new checks | Weaker in places, and listed among the open bugs |
| `DeathsTest`, `LayeringTest`, and one planted bug of repairs | A wider allowance, an exemption, and another planted bug | Slightly weaker |
| `OutsideCallsTest` | A rollback that it relied on is now refused | No test now covers a `drop` of calls that 0.6.0 has stranded |
| `upgrade-with-no-pause`, `ConversionTest` | They run the real 0.6.0, and version 7 | Weaker at first. They check the gate's effect again |
| `SecuredClusterTest` (3251), `StalledHandlerTimeTest`, `ChainedUpdateTest`, `KeptRowsTest`, the reversed ranges | Other set-ups | As strict |
| `SharedConnectionsTest` (3489) | A close counts as a cancellation | Sound, but it needs a case that abandons a read on a live connection |
