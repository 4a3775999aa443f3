# A register in place of the hold

## The problem

Every reply waited until every group had sealed its stamp. On six real groups of three, one leader that paused for 150 ms in each second
took unrelated updates' p99 from 15 ms to 158. A group that was 600 ms late lost 88% of its pages. In simulation, rare pauses put 2.1% of
updates over 100 ms at 12 groups, and 18.8% at 120. Those figures are of 0.3.0.

## What was considered

Two designs were modelled first. The models abstract Raft and feeds. Each cell gives 12 groups and then 120, in ms.

| | Cuts: a Raft group publishes all heights every 10 ms | **A register on timekeepers** |
|---|--:|--:|
| Unrelated updates' p99, with or without a slow group | 34, 34 | 25, 25 |
| Token pages' p99, with no fault | 2, 2 | 4, 5 |
| The same, beside a leader that pauses for 150 ms | 2, 2 | 142, 140 |
| The same, beside a group that is 600 ms late | 2, 2 | 604, 604 |
| Updates' p99 while a keeper pauses for 450 ms | 194 | 25 |
| Pages that fail once all keepers are lost | 91% | 0% |
| Seeds that break P3 or P4 | 0 of 1,500, but **21 of 100** with the keepers suspended | 0 of 1,500, with any machines suspended |

Cuts make P3 depend on clocks, as commit-wait does, so the register was built. `OrderReport` has its proof. Its price is that a page
with a new token waits for each group that it touches.

## Where the build departs from the model

- **A token names no era.** Clients keep only the token with the highest frame. One that saw an update of a group that was alone, and
  then a higher frame elsewhere, would drop the sign that it needs more. So tokens are unchanged, and words vouch for a token only once
  every group has covered or [pledged](pledges.md) it. Until then the read is treated as fresh, which needs only its own groups.
- **There are three timekeepers, and a round asks the two that were quickest.** That is 4 messages in place of 10. One leader
  replaces a failed timekeeper within about 2 s. Five were not measured. With fewer than three nodes there is one, since two would both be needed.
- **No block is needed to enter an era.** A word's low is above the entering round's result, and at or above every earlier stamp.
- **A word's seal may be later than its confirmation.** Only the store must come first. Outside a crowd, a wish for other groups' seals waits
  for the store, so that their blocks' acknowledgements confirm their words too.
- **Idle groups make no round for their empty blocks.** Their hub stores the stamp. Each leader makes four rounds a second for its followers' anchors.
  Without those, a follower's first read of several groups ran twice.
- **A shared node, or above 32 groups a hub, makes one round for many leaders.** It begins after their requests arrive.
- **A leader tries a higher era before it moves there.** It names one after 200 ms of silence and a random wait, if most of a sample of nodes answer.
  A minority waits longer, so a slow group does not draw the cluster to itself. Against a rival that it cannot reach, it first looks for a [detour](bugs/bug-603-rival-eras-refuse-pages.md).
- **A frame is judged once, when it becomes stable** (`Vantage`). A page then compares a few numbers. One that touches a group outside it may run again, lower.
- **An update no longer reads at a block that was cut before it arrived.** That frame was fresh only under the hold.

## What it gains and costs

These are simulated, with `stillframe simulate bystanders`: 12 groups of 3, two readers, 1,200 updates a second, and one seed. Cells give
the p99 in ms, before and after. The later runs also have a newer rule for the tick.

| Trouble in one group | Unrelated updates | Unrelated token pages | Its pages that fail | Its token pages |
|---|--:|--:|--:|--:|
| None | 11.7, 11.0 | 3.0, **6.9** | 0, 0 | 3.0, 7.0 |
| Its leader pauses for 150 ms in each second | 150.6, 10.8 | 3.0, **20.1** | 0, 0 | 3.1, 145.5 |
| Its leader is killed | 11.7, 10.9 | 3.0, **19.0** | 0, 0 | 3.0, 107.8 |
| All that it sends is 600 ms late | 443.2, 15.4 | 64.6, 21.1 | 657, 0 | All failed, 660 |
| Its own links take 150 ms | 447.0, 10.8 | 61.6, 21.0 | 658, 0 | All failed, 926 |

Plain pages have a p99 of 1.3 ms throughout. The late group's own updates take 1.2 s in place of 0.6 s. If the pausing leader is the hub, unrelated token pages take 35.9 ms.

On real processes, with 4 groups of 3, the longest update took 265 ms while all timekeepers were frozen, and 255 ms after all were killed. No plain page of a late group failed.
That was one run on a machine with twice as much work as cores, so old and new have not been timed against each other there.

## What came after

The bold figures led to [earlier rounds](rounds-before-the-tick.md) and to [pledges](pledges.md). Slow links between groups led to [limits that follow the rounds](distant-timekeepers.md).

## On real processes

`stillframe drill --groups 12 --rate 1000` ran each fault for 10 s on a quiet machine with 32 cores. Cells give the p99 in ms at `7c2b64b7`, and then with those three changes and other work of the same days. Each is one run.

| Trouble in one group | Unrelated updates | Unrelated token pages | The same two on 9 shared nodes | | Its calls that fail, in both layouts |
|---|--:|--:|--:|--:|--:|
| None | 198, 31 | 117, 8.7 | 30, 33 | 23, 7.3 | 0, 0 |
| Its leader pauses | 166, 18 | 33, 16 | 15, 18 | 20, 17 | 0, 0 |
| Its leader is killed | 59, 20 | 41, 12 | | | 0, 0 |
| All that it sends is late | 76, 22 | 41, 17 | 13, 17 | 21, 14 | 0, 0 |
| Its own links are slow | 177, 17 | 47, 18 | 13, 13 | 20, 13 | 39, 0 |
| One timekeeper is frozen | 25, 23 | 55, 78 | | | 0, 0 |
| One is killed | 55, 16 | 14, 12 | | | 0, 0 |
| All are frozen | 227, 248 | 35, 23 | | | 0, 0 |
| All are killed | 191, 221 | 30, 34 | | | 0, 0 |

The first row was measured first, while the nodes were still compiling. Three of the six drills were stopped before their verdict. The other three, one of them of the old code, broke no rule about answers, but failed P8
for 24 to 81 calls, and one failed P7 for two. When those calls were made is not known.

Unrelated token pages still miss "1.5 times, or 5 ms more". They wait 10 ms before they leave a late group out. Why one frozen timekeeper costs them 78 ms was not traced.

## A thousand groups

`stillframe simulate scale --groups 1000 --replicas 1 --readers 0.003 --reads 1 --updates 20` ran in a heap of 9 GB. No call failed, and updates took 18 ms at the median, as with 120 groups. The first limit is that
every leader gets every group's word at each tick. A group sent 2 MB a second, and the busiest node handled 47,000 batches. In a profile of a like run, merging those tables and judging frames by them took 37% of all time.
Leaders that serve no reads need only their own section's rows.
