# The seeds that failed before 0.6.0

New seeds ran on several commits. Each that failed was replayed on its own commit. For those in this table, the cluster that had failed passed once the fix was added to that commit.
[Three more](#found-too-late-to-fix) have no fix. One of the last showed a wrong answer, [bug 3270](bugs/bug-3270-discarded-merge-hides-keys.md), which is fixed.

**5,279 seeds ran, where 20,000 were the aim,** since they had only the cores that other checks left idle. Of those, 16 failed. None of these runs had the fix of 3270.

| Commit | From | Random seeds | Market seeds | Failed |
|---|--:|--:|--:|--:|
| `c2651907` | 4007000, in steps of 1,000 | 1,800 | 100 | 6 |
| `b717bfaf`, `fb24b89a` | 4100000, 4200000 | 142 | 9 | 2 |
| `71875248` | 4300000 | 1,138 | 58 | 3 |
| `cee5240e` | 4400000 | 2,032 of both kinds | | 5 |

Of the last five, only 3270 was traced. The three before them, and seed 4012218, [are not fixed](#found-too-late-to-fix). One of them, 4301027, was not traced, and ends as bug 3260 does.

| Bug | Seed | Commit | What failed | At fault |
|--:|---|---|---|---|
| 3100 | Market 3257 | `c2651907` | The last deployment did not end | The simulator's operator |
| 3101 | 4009021 | `c2651907` | A group with a majority elected no leader for over 2 s | The product |
| 3102 | 4009052 | `c2651907` | A group held 7,600 elections in 30 s, and served nothing | The product |
| 3103, 3104 | 4012032 | `c2651907` | Reads of healthy groups were refused as `overloaded` | The product |
| 3105 | 4007185 | `c2651907` | An update of a group that was cut off missed its deadline | The product |
| 2742 | 4010181 | `c2651907` | A shrink outlasted the run | The product |
| 3106 | 4100064 | `b717bfaf` | P14, `REPAIRS_KEEP_COPIES` | The check |
| 3107 | Market 4100140 | `b717bfaf` | P10, `KEY_KEEPS_ORDER` | The check |

Market seed 1160 of bug 2741 passes at `c2651907`. So its second story was never traced, and may still be possible.

## Bugs of the product

### 3101: a follower's own stalls held up a failover

A follower had seen several delays in 7 s, the last two of them its own pauses. Each may triple its grace, which thus reached 2.6 s. When the leader was paused, the other two followers
needed its pre-vote, and it stayed loyal.

Each option was tried on the consensus tests' starved machines: 3 and 7 replicas, three patterns of pauses of up to 0.25, 1 and 2.5 s, and ten seeds of 30 s each.
The failover follows four pauses of 1.5 s in one follower.

| Option | Elections while starved | Slowest failover in ms |
|---|--:|--:|
| As it was | 101 | 1,705 |
| Ignore a replica's own stalls | 346 | 340 |
| Give in to a candidate once the leader is later than it has been | 218 | 350 |
| The same, but not before 500 ms | 107 | 600 |
| Count its own stalls up to 200 ms, in every timeout | 103 | 525 |
| **The same, only in the wait for the leader** | 103 | 525 |

The last leaves a starved leader's timeouts as they were, since it has nothing but its own stalls to learn from. A leader that has really been late is still waited for
up to 4 s. The test is `ElectionTest.aFollowerThatAloneHasKeptStallingDoesNotHoldUpAFailover`. It was not measured on real machines.

### 3102: two replicas traded the lead

Each process keeps its own [verdicts](health.md). After flaky links, two replicas each doubted only themselves. Each handed the lead to the other at once, and a doubt lasts a minute or more.
A replica that doubts itself now tells its leader that it is reluctant. The test is `IllLeaderTest.replicasThatEachDoubtOnlyThemselvesDoNotPassTheLeadBackAndForth`.

### 3103: a shared node kept pages from the readers

A voter keeps a method's reads once eight in a row have stayed in its group. A shared node has no group, and a page has no only group, and the two compared as equal.
The node then ran such pages itself, within its small budget. This was found while tracing seed 4012032, which still failed after the fix.
The test is `FallbackBudgetTest.aSharedNodeKeepsSendingPagesToTheReader`.

### 3104: a slow group had the readers passed over

Half of the groups had a slow disk, so the readers handed their reads back. After four in a row, a sender leaves a reader alone for 100 ms. It then ran the healthy groups' reads itself, and
the slow reads had spent its budget.

| Option | Verdict |
|---|---|
| Give a late group's reads a budget of their own | Not built. A read is let in before it enters that group, and the readers would still be idle |
| Count only prompt refusals against a reader | Not built. A reader that is cut off refuses slowly too |
| **The reader names the late groups, and is not blamed if the sender finds one late too** | Chosen. An update's reads already had that answer, `Outcome.Stuck` |

The test is `FallbackBudgetTest.p8AReaderThatHandsBackALateGroupsReadsStillGetsThoseOfOthers`.

### 3105: two waits added up

A group was cut off, and waited 750 ms for the timekeepers. An update then had 181 ms left for a read inside the group. It waited 120 ms for one silent reader, and the rest for another.
An update keeps twice the time that it loses to readers, but that was checked only after the last reader. It is now checked after each. An update with under 120 ms left can still be lost to the first.
The test is `LateFeedTest.anUpdateWithLittleTimeLeftDoesNotSpendItOnASecondSilentReader`.

### 2742: each controller waited for the same reads

See [its file](bugs/bug-2742-shrink-waits-again.md).

## Bugs of the simulator

| Bug | Cause | Now | Test |
|--:|---|---|---|
| 3100 | While a group was apart, refusals led the operator from one edition to another in a circle. Each round left two more deployments to be made afterwards, at up to 7 s each | An edition that is already being tried keeps its first sequel. No limit changed | Only the seed |
| 3106 | The check compared applied heights. All six other replicas had the block in their logs and were shunning the old node, but four had yet to hear of its commit | A replica also counts if it is in the old one's term, and its log reaches that block's stamp | `LostMachinesTest` |
| 3107 | A forced election lost a moved shard with its idempotency keys, so a retry ran again. Its message was paired with the first message's run | Each run of a message is paired with the last run of its sender, so a retry's messages are checked too | `MarketTruthTest` |

The planted bug "the old node is heard until the epoch" was not caught by the first 38 seeds with spares at `b717bfaf`, under the old check or the new. Few of them reach a repair's last step.
`RepairTest` has a story for it.

## Found too late to fix

Three more seeds were traced after the code was frozen. The checker found no loss or wrong answer in them. Each was replayed with added print statements,
which confirmed what follows, except where it says otherwise. No fix was tried, and none was shown on real processes.

| Bug | Seed | Commit | What the user sees |
|--:|---|---|---|
| 3260 | 4300019 | `71875248` | An update of a hot row ends in `deadline` while the readers' links are slow, which breaks P8 |
| 3261 | 4012218 | `c2651907` | An update that stays in one healthy group ends in `deadline` while another group is cut off, which breaks P8 |
| 3262 | 4300357 | `71875248` | `deploy` takes 31 s, and then succeeds. The simulator waits for 30 s |

### 3260 and 3261: an update yields to a claim until its deadline

An update that has lost a try claims its rows, and younger ones wait. Once its patience is spent, a younger update that has called reads waits only if the claimant awaits no other group
than those that it has read itself (`Yielding.yieldsTo`). In both seeds the claim named no group, although the claimant was held up. So an update that was ready waited until its deadline.

In 3260, the readers' replies took 343 ms to reach the leader. The failed update took its read back, and was ready with 596 ms left. The claimant had a deadline of 5 s, and kept asking the readers.
Plain updates of the row spoilt each of its tries before the answer came.

In 3261, the failed update was ready with 874 ms left. The claimant had its answers, and waited 5 s to learn whether its frame was in order. A claim names only the groups that reads await, so it named none.
That wait was probably due to the partitions, but it was not traced. This is not bug 3105: the seed fails in the same way with that fix added.
It passes at `71875248`, probably only because its story differs there, since the code of claims is unchanged.

### 3262: two spare releases unload each other

This is the case that row 218 of the [open bugs](open-bugs.md) admits. With heaps of 4 MiB, two followers never reported that they had loaded a new jar, so the deployment waited its full 30 s between its rounds.
One of them was traced. Its log was being read, which needed an old version of another application. It loaded each of the two releases 150 times, and each load unloaded the other.
Real heaps probably need very large jars for this.

## What a seed costs

A profile of seeds 100 and up is flat. No method has over 2% of the samples, and half of them are in `Replica.takeTurn`. The checker does not show, and replicas do not spin.
A seed took from under 1 s to over 20 s of a core, and the first in a JVM up to 84 s, on a busy machine. The optimising compiler was still busy after ten minutes. So
run many seeds in one JVM. Stopping at the first compiler, or inlining less, showed no clear gain in short trials, and nothing was changed.
