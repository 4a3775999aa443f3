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

## Seeds

| Code | Market seeds | Failed | Plain seeds | Failed |
|---|--:|--:|--:|--:|
| `5f48fcbd` | 2,000 | 2 | | |
| `c3995909` | 801 | 1 | 422 | 2 |
| `2b27075c`, with later changes of the market run | 1,591 | 8 | 914 | 0 |
| `36284b2e`, likewise | 338 | 1 | 240 | 2 |

[The entry on eased checks](eased-checks.md) has their causes. Market seed 50679, in which a group asked for consent twice, passes now, but on changed code, which does not show that its cause is gone.
