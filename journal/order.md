# Order without wall clocks

The hold, the doubts and the anchors below are those of 0.2.0 and 0.3.0. [A register](register.md) has replaced them.

## The problem

A reply waits until every group has sealed its stamp, so the next update is stamped later anywhere. But a silent group must
stop no other (P8). The first release then waited out 120 ms and trusted the two clocks to be closer than 100 ms. A group that
restarted out of hearing with a wall clock half a second off stamped eight pairs of updates out of eight in the wrong order,
and reads showed it. The checker excused such cases: 17,087 in 100,000 seeds.

Two groups that cannot hear each other cannot agree on stamps. So the stamps may be wrong, and nobody may *see* that.

## What was considered

| Design | Why not |
|---|---|
| Leases: B may stamp only while it holds a lease from A | They need B's clock to run. A suspended machine's does not |
| Mark the blocks that were stamped in doubt | B restarts an hour ahead, and a frame just after A's update precedes every marked block |
| A record of doubt in A's log, which reads look for | It is negative evidence. A replica that trails has no record, and neither has a reader whose feed is cut |
| A's *next block* says what A had heard | Sound, and costs no message. But the evidence for a frame comes a block later, 20 ms under load, and one page in twenty has a token that new |
| Groups announce a cut before they append, so that the commit round is the evidence | Every append then waits for the slowest group's cut, and an announcement dies with its leader's term |
| **A confirmed word** | Chosen |

These were ruled out by argument, not built.

## The rule

Say u1 is acknowledged in A, and then u2 is sent to B. A read of both at frame f shows u2 without u1 if
stamp(u2) ≤ f < stamp(u1). Suppose that A's leader heard B seal f, and that a majority of A confirmed afterwards that it still led.
Then u2 was sent before that moment, and so u1 had been acknowledged by it. Either u1 had B's seal, and u2 is stamped later, or
the leader knows u1 as a doubt. So the read needs one statement from A: *I have heard B seal f, and my doubt about B is at most f.*
No chain shorter than B, A's majority, the reader can do, since A may acknowledge with only its own majority.

**The doubt needs no place in the log**, which we had expected it to. A new leader doubts everything up to its own first
block. That covers all that any earlier leader can have acknowledged, also one that replies after it was deposed, and it costs
nothing: no frame is ready before that block anyway. So no stored format changed.

A word is a fact that stays true, so any node may pass it on. That is what lets [hubs](hubs.md) have no part in safety.

## One mechanism for four promises

An *anchor* says that at some time on this node's monotonic clock, group O had sealed nothing after s. A word of A that has
heard O seal more than s was made later. So all that A had acknowledged by then is at most s, or within its doubt about O. One round
trip to any group dates every group.

| | Needs |
|---|---|
| The staleness limit | An anchor from the last 2 s |
| `fresh` | An anchor from after the read arrived |
| An update's reads | Nothing more than order, at the stamp of the first block after it arrived. That block is its anchor |
| A token from B, taken to a read of A alone | A word that has heard *every* group seal the token. Failing that, the read is treated as fresh |
| A backup | Order among all groups at its frame |

A token could name the groups that its holder has seen, to spare that fallback. But clients keep only their latest token, and would lose the names in
the others. Relayed reads no longer carry any evidence, so vouchers, witnesses and the rerun after a jump of the clock are gone, with the
margin and the followers' account of silences.

## What it costs and gains

Six groups of three on 8 cores, one client with 60 ms between calls, medians of 100, one run each. Other work ran on the same host.

| | Update | Update that calls a read | `fresh` read | Read with a new token | Idle cores |
|---|--:|--:|--:|--:|--:|
| The first release | 5.9 ms | 11.8 ms | 5.7 ms | 2.2 ms | 0.22 |
| With words, readers and outcomes in the log | 9.6 ms | 21.8 ms | 10.1 ms | 2.5 ms | 0.27 |

A plain update's reply waits for no word. It has gained the steps of reproduction, but its 3.7 ms more have not been taken apart. A `fresh` read waits for a
block in every group as before, and now also for their words.

- An update that calls reads takes one block more. Its reads used to start on arrival, at the last block's stamp, and that
  is only safe if the other groups' clocks are trusted.
- A reply no longer waits 120 ms while some group is silent.
- The confirmation is six more batches for each block of a group of seven, and one or two more to the hub and back.
- In the simulator, at 1 ms a round trip, a read that follows its update at once takes 2.7 ms at 12 groups, against 0.8 without a token.
- Reads that touch two groups which cannot hear each other are refused, and so is a backup. The release answered them, by the clocks.

Where a round of blocks takes longer than the time between blocks, an update that calls reads misses the next block as well, since
its words come four steps after the seals. [Crowded updates](crowded-updates.md) says what was done about that.

## Wrong guesses

- **"Only replies acknowledge."** When a shard moves, the new group acknowledges updates that a read of the *old* group at an
  earlier frame would miss, and that read never touches the new one. Letting go of a shard now counts as an acknowledgement.
  This came from reading the code. No seed found it.
- **The follower's old estimate of its contact was not causal.** It subtracted an age that was measured on the leader's clock, so a
  suspended *leader* could have made a running follower stale. Anchors use only echoes.
- **The checker's first new rule was too strict.** It let what a caller had seen pass to the old token that a retried update
  gets back. One seed in 400 "failed" on that.
- **Random seeds seldom reach these rules.** Skipping the check of a token was caught by 1 seed in 1,500. Calling a machine the
  moment that it wakes, with a trailing replica beside it, made that 3 in 496. One bug is still missed by 2,000 seeds: an
  update that takes a missing word for a good one. `OrderTest` catches it.

## What 100,000 seeds found

Five stale reads, with two causes.

- **"A majority of one needs no echo."** True only of the one that votes. While a group shrank to one replica, a leader that had
  been deposed without knowing it heard of the new size, and confirmed its own words (seeds 21072122, a `fresh` read, and 21026113).
- **Only a jump ahead counted as a sign of suspension.** A wall clock that was set back while the machine slept hid it
  (21015360, 21051478, 21070442). Any jump now drops the anchors, which costs one round trip.

Four groups that stopped sealing for seconds after lossy links (21027036, 21094193, 21062674, 21072059) had one cause, outside frames. A leader
waited three times its average for a block to be reproduced before it asked again, and up to twelve times after that. The average included those
waits, so each lost message made the next wait longer. One group was still waiting six seconds after its links had healed. The first wait
is now at most 150 ms, and later ones 200 ms, plus the time to send a large block.

## A pause too short to be a jump

Seed 23017265 suspended a follower for 86 ms, with its wall clock running, and then cut it off from the leaders. That is under the 100 ms that
counts as a jump, so it kept its anchors, which now looked 86 ms younger than they were. The limit of 1 s has only 10 ms of slack, for drift,
and a read missed an update that was 1,056 ms old.

A read now takes off the limit whatever the wall clock has gained on the monotonic one within the last one or two limits. Two other ways were
ruled out by argument. A lower threshold would drop the anchors whenever a thread is held up between reading the two clocks. A fixed 100 ms
off the limit would cover only one pause. A wall clock that is set back during a pause, by about its length, still hides it.

## A pause with no sign

A machine that wakes with every clock stopped cannot know it, and an anchor from before the pause looks young. Only a round trip for each
read would close that, which is `fresh`. The other rules compare no times but "before" and "after" on one clock, so they survive it. The checker's
one remaining excuse is for staleness, within the limit's length after such a waking.
