# The fixes for 0.6.0, and how they were checked

0.5.0's README listed 13 ways to lose data, answer wrongly or let the wrong caller in, and later testers found more. The decision behind most fixes is that a right answer
outranks P8: see [witnesses](witnesses.md), [forgotten histories](forgotten-histories.md) and [cursors](cursors.md). [The open bugs](open-bugs.md) have what is left.

## Testers

Each area went to a tester (a model) who had not written it, for 25 to 35 minutes on a saturated machine. They fixed what they found, and **those fixes have had no tester of their own**,
beyond [the records](promises-checked-0.6.0.md).

| Area | First fixes | The tester found | Not tried |
|---|---|---|---|
| Empty and old disks | 2200, 24, 1506, 2113 | 2480, the rest of 2113 | Watches, followers and messages while a group waits |
| Lost tokens, ids and clocks | 1164, 1361, 1806, 2010, 2011, 2111, 542, 2220 to 2224 | 2420 to 2422 | 1806, 2010, 2011, 2111, 542, 2222, 2223 |
| Keys, proofs and users | 2107, 1413, 1509, 2171, 2240 to 2243 | 2460 to 2462 | New JWT inputs, 1509, keys in messages |
| Conversions, orders and clients' tokens | 2016, 2260 to 2266, 2370 to 2373 | 2400 to 2406 | |
| Positions and ignored settings | 2280 to 2283 | 2440 to 2442 | A backup's limits |
| The controller | 2300 | 2500 to 2507 | A kill at every step |
| The archive | 1140 to 1142, 2320 to 2322 | It has had no tester | |

## The last wrong answers and wrong callers

| Bug | What became of it | The test, which failed before unless it says otherwise |
|--:|---|---|
| 2441 | [Fixed.](bugs/bug-2441-page-outlives-its-table.md) A page at any other frame than the one before needs a group that has known the table throughout | `CursorsTest.p9APageNotices…` |
| 1413 | Fixed. A waiting node gives its keys' names, its height and its tables only for a key that every node takes, or with `cluster.key`. Any other admin key of its own learns its name, release and epoch, that it waits, and its share of the agreement, without which no upgrade could begin | `ConversionTest.anUpgradeNeedsNoNodesFolder…` |
| 2960 | [Fixed.](upgrades-with-no-pause.md) A follower of the other release reproduces each block, unless it is down or over 200 ms late | `DisputeOfReleasesTest.norByConfirmingFirst`, `anUpdateThatDiffersOnly…` and `p8UpdatesGoOn…` |
| 2961 | Fixed. The update is refused, and the leader hands over | `aLeaderThatIsAloneWithItsDigestHandsOver`. No test has a block with no update |
| 2107 | [No wrong answer.](no-fix.md#2107-a-revoked-keys-deployment-stays-half-done) The deployment ends in `outcome_unknown`, and another key undoes or finishes it | `RevokedKeysTest.aDeploymentStopsHalfway…`, which passed before |
| 2221 | [No wrong answer is known, and the rest cannot be told apart](no-fix.md#2221-service-code-could-catch-a-bug-of-the-core) | `BrokenInvariantTest`, unchanged |
| 2962 | [It takes a node of the next release,](upgrades-with-no-pause.md#what-remains) and stops nodes, but loses nothing | None |

The other open bugs were read for a loss, a wrong answer or a wrong caller. [Those that came closest](no-fix.md#suspects-that-break-no-promise) have none, by reading alone.

One check changed. `DisputeOfReleasesTest.aReplicaThatDiffersOnlyAfter…` delays the other release by 400 ms for 100, since a leader now waits out the shorter delay and refuses the update. Its assertions stay.

## Checks that changed

[Five eased checks were restored](eased-checks.md). These others asserted what is now forbidden, or tested a mechanism that is gone. The last column says whether a second reader (a model) compared old and new.

| Checks | The change | Read |
|---|---|---|
| Scenarios and about 40 scripts that stage a lost majority or old disks, or restart one group alone (8f3ac9d0, 55fd214f) | They have an operator who consents. Their assertions stay. Only `oneLossNeedsOnlyOneConsent` would notice a needless second request | Yes |
| `LostHistoryTest` | It asserted that bugs 24, 1164 and 1506 show. `WaitingGroupTest` and `OldClusterTest` assert the refusals | Yes, but not 1164's |
| `ReleasedFormatsTest`, `UpdatePromisesTest`, `FourthReleaseTest` | A group that starts alone must wait for its witness, and then gets consent or the witness | Yes |
| `WrongClockTest` | A cut-off group whose clock is an hour ahead refuses another group's token, where it answered | Yes |
| `WallClockTest` | Three lone starts expect `unavailable` in place of the time | Yes |
| `FailureRules` | It excuses `unavailable` for a token that only a silent group could vouch for. It takes any gap of a second for an outage | Yes |
| `Run.play` | With groups of one, clocks are set right after the storm if half of them may be wrong. The first version did so always, which was too loose | Yes |
| `FinalStopTest`, `SalvagedMailTest`, and tests that now pass `--drop-messages`, `--never-grew`, `--latest-data` or `--allow-incomplete` | They follow the new refusals | No |
| `UsersTest`, `EndedAccessTest`, `OpenChangesTest` | The wait after a revocation is gone, and empty claims are kept | Yes |
| Tests of both clients that took an answer older than their token; `JsonTest`, `ForgeryTest`, `TableExportTest` | They follow the new rules | Yes |
| `IndexScanTest` | A foreign cursor must be rejected | Yes |
| `TraceContextTest`, the followers' tests, the shop's full cart, scripts that sent idle parameters | They follow the new rules | No |
| `KeyLifeTest`, `CursorProofTest` | A short life of keys is refused in a file of version 6. The cursors' key is a certified row | Yes |
| The simulator's `Operator`, and tests and three scripts of copies of `cluster.toml` | `ControllerTest` and the real controller replace them. No test now kills a real `replace`, and none has a node that missed a leap while a key is dated | Most |
| The market's model | It repeats a `drop` that a loss may have taken, and tries a calm backup twice, 12 s apart | Yes |
| `NodeLifeTest` | The least heap is 96 MiB | No |

## Checks that changed with the work on speed and everyday trouble

A tester (a model that wrote none of that work) read the lines that tests and planted bugs lost between `6b308d71` and `82885733`. Two rules had been left with no test, and have one again.

| Check | The change | Verdict |
|---|---|---|
| `PledgeTest.p8Words…` | Its work now has a deadline of 1 s, and must still start within 770 ms | It follows issue 69: a group gives up slow timekeepers only for a caller's deadline. A new test holds other work to between 1.4 and 1.52 s. P8 is that much weaker, and says so |
| `ResentTriageTest` | It waits 1,700 ms for 700 before it cuts the leader off | As strict. That wait only stages the fault, which must follow the commit. Every assertion stays |
| `RandomFaultsTest` | It has one more kind of fault, random opinions of who is ill | Stricter. Its seeds now give other runs |
| The two planted bugs of `RoundTrips` | They went with that class | Right. Their scenarios in `LateGroupTest` are unchanged. One has a successor, a ping that is still out. The other needed surveys that rest |
| The planted bug "a reply gives distant timekeepers up" | It became a far cruder edit | **Eased.** With the old edit its scenario passed, so nothing tested that a held reply is given a round trip. That still matters for short deadlines: without it 18 of 180 calls failed. The old edit is back, and `ErasTest.theyAreAlsoReadTogether…` catches it |
| `SharedNodesTest.aSaturatedNodeSheds…` | Shed leads stayed away for 40 s, and now return to an idle node within 30 s | The return is intended. But it was **eased**: no test had the new condition, that the work must fit. `shedLeadsStayAway…` has the 40 s again, under load, with a planted bug |
| `ReproducerMemoryTest` | It begins just after an empty block | As strict. Its limits stay, and the follower can run furthest ahead from there. Its lower bound on `call_bytes` still shows that it did |
| `LateFeedTest` | A leader whose reader falters fetches no row, where it could fetch for a third of its updates | Stricter |
| The planted bugs on a claimant's reads, on silent readers and on starved nodes | They moved with their rules | They keep their scenarios. They were not run again here |
| `HeapTargetTest` | A large heap has less slack | It follows the new sizes, as exactly as before |
| `BackupTest`, `OtherCopiesTest`, `StoredMembershipTest`, `KeyChangeTest`, `KeyWatcherTest`, and the tests of edits to `cluster.toml` | A stale file is brought up to date where it was refused, and keys spread by themselves | They follow issue 72. A backup that lacks a group is still refused, and a revoked key is still refused as soon as the command returns |

## Checks that changed with upgrades that have no pause

Another tester, which wrote none of that work, judged these.

| Check | The change | Verdict |
|---|---|---|
| `upgrade-with-no-pause` | It allowed the generator's `no_connection` | **Eased,** since it allowed any number, also if no node took a connection. It allows no failure again, and [passes](upgrades-with-no-pause.md#what-was-checked) |
| `VersionGateTest.whateverStrikes…` | Its operator keeps restarting a node that has exited | As strict. An old node must exit when it hears of the version, however late. A refusal after any node had the version still fails, since all then go back and must have the old one |
| `DisputeOfReleasesTest.theLeadersRelease…` | It delays the follower that agrees | Sound for the rule as built, but that rule was weaker than the aim: the update was refused only if the other release's finding came first. That was bug 2960, which is fixed |
| `RandomFaultsTest` | It has 240 steps for 200, and no 2 s before the calm. A clean stop that ends in the calm is followed by a start | As strict or stricter. Each kind is drawn 9.6 times, as before clean stops, and recovery gets no more time. Its earlier form passes its 100 seeds too, so the change hides no failure |

## Seeds

| Code | Market seeds | Failed | Plain seeds | Failed |
|---|--:|--:|--:|--:|
| `5f48fcbd` | 2,000 | 2 | | |
| `c3995909` | 801 | 1 | 422 | 2 |
| `2b27075c`, with later changes of the market run | 1,591 | 8 | 914 | 0 |
| `36284b2e`, likewise | 338 | 1 | 240 | 2 |

[The entry on eased checks](eased-checks.md) has their causes. Market seed 50679, in which a group asked for consent twice, passes now, but on changed code, which does not show that its cause is gone.
