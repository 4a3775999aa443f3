# Five eased checks, restored

A model that wrote none of 0.5.0 listed five checks that had been eased for it. It also warned that three tests could fail after any change of
the core.

| Check | What was wrong | What was done |
|---|---|---|
| The manual let an answer's heights name a group that the read only passed through | [Bug 2342](bugs/bug-2342-heights-name-passed-group.md) | Fixed. The manual has its old sentence, and the simulator's checker now refuses a group too many |
| Bug 251 had left the expected failures | It is still open | `crawling-leader-stops-updates` shows it, and is an expected failure. In its one run, updates stopped for 2.8 s, and in its control for 51 ms |
| The market run missed two undone fixes, and excused a missing field | See below | Both are caught, and the excuse is exact |
| `fill-ends-smaller-replica` had gone from 96 to 128 MiB | [ZGC wastes a small heap](bugs/bug-2151-least-heap-not-enforced.md#why-96-mib-was-too-little) | Such a heap runs on G1. The script has 96 MiB again |
| `RunTest` could take 300 more seeds, and `LostEntriesTest` had lost its voter | See below | The spare seeds are gone, and the voter is back |

## The two undone fixes

**A follower forgets a borrower** only if one loan has ended, an older one is still out, and the follower can already see that one's write. Steady
traffic hides this, since each new loan names the borrower again. So the seeds that empty their last group now begin with 30 sparse deals
through the brokers. Only that beginning was run for these figures:

| What is slow meanwhile | Seeds that caught it |
|---|--:|
| All that the lender's group sends | 0 of 14 |
| All that the borrower's group sends | 1 of 14 |
| Both | 3 of 14 |
| **Only the link between the two leaders, both ways** | 5 of 20 |

**A retry runs twice** only if the old leader returns with its memory, and the update has a height that it knew from the lost history. The run now
repeats the first 100 updates after the election, also those that were first sent before it.

| Gradual losses | Seeds that caught it |
|---|--:|
| 1 to 3 s are lost | 1 of 16 |
| 3 to 6 s are lost. This was a wrong guess: the new log still has those heights, so the old leader is told to empty its disk | 0 of 16 |
| **2 to 4 s are lost, and the old leader stays away until the new log has passed its own** | 5 of 20 |

In whole runs, seeds 15 and 23 caught the first, and seeds 6 and 8 the second. At `36284b2e`, five of the other six undone fixes were each caught within the first
12 seeds. `reshard-during-fill-loses-entries` was not tried again.

## The missing field

The excuse is right. A scan of an index gives its rows to the caller's code, and code without a field cannot show it. But the model excused any
scan in which every mark was missing. The application now says whether its own code has the field. Only then is it excused, and only while some group may run that jar.

## Cases that rested on chance

| Test | Why it was fragile | Now |
|---|---|---|
| `RunTest` | Of its 150 first clusters, two met a dispute, three a rebuild and four a deployment of stricter types | Ten second clusters aim at those. Of 24 such clusters, all met the first two, and 12 the third |
| `MarketRunTest` | About six of its seeds wait for a step amid loans, and half of the storms ended first | They wait up to 10 s more. Eleven of 12 found one |
| `LateFramesTest` | It counted about 490 questions, and allows 499 | [Bug 2343](bugs/bug-2343-slow-rounds-have-no-budget.md) is fixed, and it counts about 435 |

One such second cluster has failed, in seed 36 at `d79de9d6`. With a page cache of 1 KiB, a new leader took 0.65 s to commit a backlog, and an update missed its
deadline. That was not traced further. Another 84 passed alone, and about 100 within the usual seeds below.

A resharding needs every group, so `LostEntriesTest`'s voter is one replica of three. That showed a gap: a voter that follows tells other
groups of a lost seal only if it serves a read within 3 s of its return. The test sends it one.

## Seeds

| Code | Seeds | Failed |
|---|---|---|
| `5f48fcbd` | 2,000 market seeds from 30,000 | 2: bugs [2340](bugs/bug-2340-fence-deadlocks-loans.md) and [2341](bugs/bug-2341-returning-leader-denies-method.md) |
| That with version 6 begun, and the fixes of 2340 and 2343 | 806 usual seeds from 1,000,000 | 0 |
| `c3995909` | 801 market seeds from 40,000 | 1: the archive fell behind a short log |
| `c3995909` | 422 usual seeds from 2,000,000 | 2: a token that only a silent group could vouch for, and timers in groups of one whose clocks disagreed |
| `2b27075c`, with the changes above | 1,591 market seeds from 50,000 | 8: four in the archive, one in a shrinking cluster, one second demand for consent, and two in the model |
| The same | 914 usual seeds from 3,000,000 | 0 |
| `36284b2e`, with the model mended | 338 market seeds from 60,000 | 1: in a shrinking cluster |
| The same | 240 usual seeds from 4,000,000 | 2: one in a shrinking cluster, and one whose last change never ended, which was not traced |

The model had two faults. It tried a refused backup ten times in 0.2 s, where the command waits until the pins have lapsed (seed 50231). And its operator
did not run `drop` again when told to, after a group had lost the drop's end (seed 50445). Both seeds pass with those mended.
