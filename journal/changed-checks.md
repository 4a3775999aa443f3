# Checks that changed for 0.4.0

A check that is changed to pass may hide a bug. So a model that had written none of these read each against its diff. The verdicts come from reading, unless they name a run.

## The simulator's demands

| Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `FailureRules`, `Holders`: a move's target owes updates without its source only once it has run one | Yes. P8 lets a group that fails at the end of a move hold up the shard | Nearly. No log shows when the source let go, so the first update is excused whenever the source is unwell. Reads are still owed, and `CheckerTest` pins each edge |
| `Throttles`: every seat of a slowed shared node is overworked | Yes. The seats have one processor | Yes. Other nodes get no excuse |
| `Health`: a reader that restarts in an instant loses its calm | Yes. It had lost its calls, as any restarted node has | Yes. Its calm can begin again at once. The rule has no test of its own |
| `LeaseRun`: early expiry is excused if wall clocks stood still for 1 s in all | Yes. Seed 61002591, run again, finds at 1.470 s that a row written at 1.920 s is gone, so the time did step back | No. The excuse covers the whole run, and held in 2 of 8 seeds that were run. Wrong values, overdue rows and limits are still checked in all. Excusing only a fall in a running replica's certified time was tried, and missed that seed's step |
| `SimulatedCluster`: a new folder is formatted without the drive's faults | Yes. The fault struck the harness | Yes |
| `Run`: a stray `PageMiss` fails its seed | It went unreported as a violation | Stricter |

## Tests and scripts

| Check | Verdict |
|---|---|
| `examples/studio/time.mjs` | Its method gave way to an index, and it then checked only 50 of 100 drafts. That is weaker: it should follow `next` to the end |
| `LanesInUseTest` | Stricter: 100 ms, where it allowed 120 |
| `ErasTest`, the healed link | Stricter. The first form needed no fresh frame, and passed with its bug planted |
| `AtomicUpdateTest` | The helper `payWithNoWayBack` expects success, where it expected the balance 1, since a new caller has other balances. That is slightly weaker, in set-up only. The tests' own assertions stand |
| `IndexTest` | As strict. A resharding during a fill is now allowed, so it expects refused scans and then exact ones |
| `transfers-through-faults` | Stricter. The load could end before the faults did |
| `web/test/demo.test.js` | As strict, but for the milliseconds that the footer no longer shows. It also kills the reader |
| `web/test/browser.js` | As strict. No other origin is allowed unless a test names it |
| `ServicesManualTest`, `client.test.ts` | They check a further page and a further field |
| `StudioTest`, `CommandsTest`, `ClientsTest`, `ForwarderTest`, `Bank`, `Dealers`, `RealTimeRules`, `ClusterCheck` | They follow new names, signatures and ports, and demand the same |
| Edits in `ReadBugs`, `ReuseBugs`, `SettlementBugs` and `UpdateBugs` | Each follows a renaming, and plants the same bug. No planted bug was deleted |

## The speed work after 0.5.0

These were read against `8d180057`. No test and no planted bug was removed. The planted bugs of rehearsals, the journal and lock step were then run, and each is still caught.

| Check | Verdict |
|---|---|
| `SharedConnectionsTest`, `shared.test.ts` | As strict. Updates still keep off the connections of reads. That they share none was the old design, and new cases pin receipts, refused tickets and broken connections |
| `ReplyChecksTest`, `MockNode`, `SharingFront`, `mock.ts` | Stricter. Mocks now repeat what they obeyed, as nodes do, and a reply that repeats nothing is tested |
| `ReleaseRehearsalTest`, the busy reader | As strict. The reader's reply to the deployer is delayed by 40 ms, since the release was warm before the test had looked. A deployer that did not wait would still fail it |
| `ReleaseRehearsalTest`, the switch | As strict. It serves for 1.4 s after the deployment, where it served for 0.2 s, and allows no general read in that time. Its reads now need tokens to reach a frame amid the switch. No test covered the refusals of the old release, which hid bug 3020 |
| `RehearsalSamplesTest` | Stricter. Reads go on after the deployment, and still no sample may be saved |
| `LateReproducerTest` | As strict. Blocks that go to all followers are rarer, so that its counts show only what lateness causes |
| `PoorLinksTest`, timekeepers that are slow for a moment | Stricter in effect: the first form passed with its bug planted. The moment lasts 130 ms, where it lasted 250, but slows the way to every node, and the era is watched three times as long |
| `ColdDeploymentTest` | Stricter. Its baseline no longer read the table, so both deployments now change the row's constructor. The second must now read it too, and still under 1.5 times |
| `ReaderOptionsTest`, `SteadyLoadTest` | Stricter. They also check the methods that must be inlined, and the bytes that a group sends |
| `ResultRingTest` | As strict. It tests the ring of values. The ring of answers is the same class with a smaller index |
| `NameSetTest`, `SealsTest`, `PledgeTest`, `InlineWorkerTest`, `HoldingBackTest`, `IdempotencyKeysTest` | They follow new signatures, and demand the same |
| Edits in `JournalBugs`, `HistoryBugs`, `ReadBugs`, `FrameBugs`, `HealthBugs` and `WitnessBugs` | Each follows its code, and plants the same bug |
| `MarketBills` | The old one was wrong (bug 3021): it took an errand with a bill's number for that bill's callback, and stopped waiting. In market seed 3101 the bill was between two tries, and its callback ran 2 s later. The new one waits no longer than was meant, and demands the same |

## The end of 0.6.0

These were read from `cd17f5cf` on, with a few earlier ones that had had no second reader.

| Check | Verdict |
|---|---|
| `cluster-looks-after-itself`, which gave every step 80 s | **Eased.** A zone's loss and a machine's death had 15 s, and a repair begins after 20, so a group that stopped until its spare came would have passed. The old limits are restored |
| `SecuredClusterTest`, whose burst of 128 reads has 10 s and may meet `overloaded` | As strict about its subject. The burst only makes the client share a connection, P11 lets a cold node refuse part of it, and any other failure still fails. One read must then succeed, and must be refused after the revocation |
| `LockStepTest`, at most 1.5 batches a tick | Sound. Its author first tried 1.25, which no commit had. A run gave 1.34, and its two planted bugs gave 2.28 and 3.57 |
| `SteadyLoadTest`, under 1.5 times the bytes | Sound, but weaker than the test's name. The demand was new, and no commit had 1.25. In a run a group sent **1.45 times** as much among 40 groups as among 8, and 2.06 times with its planted bug. [The bytes do grow](summaries.md), and only the batches stay level |
| `MarketBills` | As strict. It only stops waiting later, and no later than its old limit. The audit is unchanged |
| `FinalBackups` | Stricter. The replicas that a shared node's restart takes along are now checked too, before they forget their blocks |
| `FinalBackupTest`, `upgrade-with-no-pause`, and `jq -e` in the scripts | Stricter. They demand a further word, no failed call, and some input |
| The generator passes an unsent request to another node | Sound. The clients do so too, after 4 ms. The request keeps its due time, so the delay counts, and it fails once every node is shunned. Failures in runs with a stopped node cannot be compared with those before `f52a4d99` |
| `DisputeOfReleasesTest`, whose late replica lags by 400 ms for 100 | Stricter in all. That case is about a finding that comes after the block is logged, which now takes over 200 ms. New cases demand a refusal at shorter delays |
| `CursorsTest`, `ConversionTest` | Stricter. They have further cases |
| `LostMachines`: a sibling is a copy once it has logged the block | The old one was wrong, since a follower holds a block before it hears of its commit. The new one asks what P14 does, and `LostMachinesTest` pins both sides. A hunt for its planted bug in random seeds was given up after 11 minutes on a saturated machine, with no verdict |
| `MarketTruth`: a message belongs to the last run of its deal before it | The old one was wrong for a deal that runs again after a forced election. A deal that runs once is judged as before. If a first run's message arrives only after the second run, it is judged as the second's. `MarketTruthTest` pins both orders |
| `MarketDeployer`, which no longer owes each round of a circle of refusals | As strict. The operator made up that work. It still retries until its deployment succeeds, and the same refusals break a rule |
| `LateFeedTest`, whose case of a throng was deleted | It went with the hold that it tested (bug 3231). The planted bug of an update's longer wait has a new case, and the old case stays |
| Two scripts that resend with a key that one node lacks, and five of followers | Stricter in effect. Most had passed without meeting their trigger |
| `repeated-replace-ousts-rivals-node`, `resumed-change-ousts-rivals-node`, `stale-survivor-hides-leap-from-replace`, `messages-wait-through-many-leaders` | As strict. Only their set-up changed, and the first two also demand a warning |
| `later-command-prolongs-retired-key` | As strict about its subject. It kills the command later, once the file has the key's limit. An earlier kill failed only its set-up, and is no longer met |
| The recorder | Stricter. It has more rules and faults. Its Java client forgets a token after `bad_token`, as the manual asks, and still records that reply |
| `NeighbourTest`, `UpgradeBugs`, the server's tests of gauges, and paths into the manual | They follow new names and signatures, and demand the same |

### Fixes that only their authors had seen

| Change | What a second reader did and found |
|---|---|
| Readers picked by keys | Run on two readers with rows on disk. The Java and TypeScript clients chose the same reader for 24 of 24 keys. All 4,187 reads after an update were right while one reader hung, the other was killed and a jar was deployed. An odd key found [bug 3230](bugs/bug-3230-inherited-name-fails-keyed-read.md) |
| Bug 3001 | Run. Rows with a null `Optional`, half a surrogate pair, `-0.0` and `NaN` could be deleted as `rows` showed them. Values that only look similar, such as 1.5 for 1.50, were refused |
| Bugs 1413, 2441, 2820, 2980, 3000, 3020, 3022 and 3060, and the choice of voters for stuck pages | Read. Nothing was found |
| Bugs 2960 and 2961 | Read. A cluster on one release takes the same steps as before. If two releases differ only in a block's digest, its updates are refused one by one until the culprit is reached, so innocent ones may get `unavailable` too |
| Bug 1413's command | No test showed that `upgrade` without `cluster.key` still hears the nodes' findings. `ConversionTest` now does. Its refusal when the nodes do not confirm the key has no test |
| Reads that wait through a slow failover (`e5bd962c`) | **It failed pages (bug 3231).** Fetched rows were held for 1,040 ms, past a read's deadline. With a feed lost for 4 s in the simulator, at 142 pages a second, 193 of 557 missed it, against 26 before. The hold is gone, the longer wait is only for late groups, and six such runs give the old counts again |
| Shedding leads while compilers are busy | Read. It changes only when a lead moves. A node whose compilers never rest must now be saturated for 30 s without a break |
| A follower's own stalls in a failover, replicas that doubt themselves, a shared node's pages, readers that hand back a late group's reads, a second silent reader, and a retry at a shard that is gone | Read. Nothing was found |
| A shrink's one wait for old reads | Read. Every step that lowers the majority still follows its own wish's wait. The step's row changed only in the unreleased version 6 |

### A third reading, before the release

This covers [the 18 changed scripts](scripts-0.6.0.md#scripts-that-changed) and some other changes since `c2651907`. They were read, and none was run.

| Check | Verdict |
|---|---|
| `layout-survives-kills`, with 8 kills for 10 | **Eased, and not yet restored.** The moment is not gone, since the command now writes `.change.wish` just before it sends its wish. No kill aims there. Every second kill also ends all nodes, so with five moments each was tried both ways. With four, all nodes never die after `wrote_a_folder` or `wrote_the_file`, and always do after the other two. A wait for `.change.wish` would mend both |
| `later-command-prolongs-retired-key` | It demands the same, but is narrower. It no longer kills `replace` after a node has heard of the change and before the folder's file has it. Nothing shows that the kill came before the command's end |
| `repeated-replace-ousts-rivals-node`, `resumed-change-ousts-rivals-node` | They demand the same, and a warning too. They no longer meet a rival that replaces the node without having heard of the first successor |
| The three scripts that end in `denies-commit` | Stricter in effect. The guard of the two with nginx is also met by a call that went straight to the refusing node, so it does not prove a resend |
| The five of followers, `stamp-leap-shows-in-now`, `watch-survives-changes` | Stricter. They follow changes again, or need some input |
| `cluster-looks-after-itself` | As strict as it first was. Its limits are those of `8570793c` |
| `stale-survivor-hides-leap-from-replace`, `messages-wait-through-many-leaders` | As strict about their subjects. The second no longer calls `cx.now()` |
| `testkit-refuses-map-of-equal-keys` | It still demands that the kit and the client agree, but no longer that the client returns a map. It is an expected failure (bug 3132) |
| The planted bugs of `2539d017` | Sound. The case at 1.2 s is unchanged. A page now waits 1.5 s too, so the old planted bug needs the new case at 1.7 s. The new one cuts that wait to 1 s, against a pause of over 1.1 s |
| `ConversionTest`, `TutorialTest` | Stricter. Every old assertion stays |
| The fixtures' script `record` | It no longer takes an empty status for readiness. It retries a keyed update and a read, so a passing refusal no longer ends it. It makes fixtures, and what is demanded of them is unchanged |
| The recorder | No old rule is eased. Two exemptions hold only in new cases: `readers_restart` does not run `torn`, and with `--repair-s` no exit with status 78 counts as a crash. There are more faults, so an old seed gives another run |

**The fix of bug 3131 (`2ccf1e08`) is right, but covers only a `key add` whose folder knows the live key.** The cause is in the merge. If two names have one issuer and audience,
`Keyring.tables` keeps the first in the alphabet, and `toFile` revokes the other. A small program called the merge and `KeyEdit` with a live key `web` and a new key `app`. No cluster was run.

- If `app` comes from a folder that has not heard of `web`, then `web` is revoked, and every user becomes another caller. By the code, `key add` reports success, since it checks only its own name. It first asks the nodes, so this needs two commands at once, or nodes out of reach.
- A table that is added by hand to a node's older file displaces `web` too.
- `apply` of a file that was printed before `web` was added is not refused. It revokes `web`, and says so afterwards.
- A new key `zoo` loses to `web` in all three cases, and `apply` then refuses the file.
- `apply` also renames a key for end users without the consent that `key add` asks for with `--new-users`.

Afterwards `apply` was made to refuse both, with a test that failed before. Nobody else has read that fix. `layout-survives-kills` got its fifth moment back.

The recorder's author eased two of its new rules, and another reader found both sound. A JVM may end with 143 if it had not answered before its SIGTERM, which also excuses a running node that took over a second to answer.
An old copy's group may serve if a spare has changed its members meanwhile, since that spare has the newest updates. The rules about data apply in both cases.
