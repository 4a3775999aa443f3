# Silence clears nobody

## The problem

Four losses were left after the first fixes of old volumes. In each, a restarted group went on because of a guess about somebody who had said nothing.

| Bug | The guess |
|---|---|
| [3412](bugs/bug-3412-damaged-neighbour-said-nothing.md), [3416](bugs/bug-3416-slow-neighbour-said-nothing.md) | A neighbour that is silent for 5 s is out of order, and not old |
| [3413](bugs/bug-3413-witnesses-share-the-zones.md) | Witnesses on other hosts did not go back, so the group's own replicas need not be heard |
| [3415](bugs/bug-3415-founders-passed-a-reader.md) | A group with an empty log is new, so the readers need not be asked |

Each earlier fix had added one more kind of bad news, and a tester had then found one more way to be silent.

## The rule

A restarted group asks everybody who could know better, and goes on only on the word of its replicas, its witnesses and each of its neighbours. Only readers and archives may be silent, since P8 says that no group depends on them.

That deleted the two kinds of doubt and their lapse, the doubt of a group that lacks disks, the judgement of whether witnesses go back with their group, and the exceptions for founders and for a fourth reader.

It added one message. Without it, one broken folder on one node would stop all the groups of its set at their next restart, since that group cannot elect and so said nothing.
A majority of whole disks has all that a group has committed. So a candidate with such backers asks its witnesses, and if they know of nothing later, it says so to its neighbours. So does one that has lost its state. It is still no witness itself.
It begins to ask only once it is asked, so that its 2 s for the readers do not run out before its neighbours are up.

## The options

| Option | Verdict |
|---|---|
| Any restarted replica sends a doubt | It ends 3416 only while one replica of the neighbour runs, and not 3412 |
| A group compares its own last stamp with its neighbour's last change, as that one's witnesses know it | It would let groups go on beside a dead neighbour that had been idle. But it needs new questions of version 7, and misses old volumes on which an idle neighbour's log is gone. Not built |
| Witnesses overrule a replica that knows better, unless their own majority was found old | It needs a new standing for disks, and witnesses whose third replica went back too would still overrule it. Not built |
| **Wait for each neighbour's word, and always hear the replicas** | Chosen |

## What it costs

| After a restart | Before | Now |
|---|---|---|
| All disks are sound, and all nodes start, in any order | No command | No command |
| One replica of a neighbour cannot start | The others went on after 5 s | They go on once its other replicas are confirmed |
| A neighbour has lost its majority, or most of its disks | They went on after 5 s | They wait until it is mended or forced, or are forced one by one, which loses nothing. This takes back the fix of [bug 3414](bugs/bug-3414-doubt-outlived-its-sender.md) |
| One right disk stands beside two old ones, and the witnesses are elsewhere | The group went on | It waits for a second right disk, or for consent |

Three scenarios demanded the old behaviour, and now demand the new: `aNeighbourThatIsOutOfOrderStopsNoOther`, `aNeighbourThatEndsInDoubt…` and `oneRightDiskIsEnoughBesideOldOnes`.
Each shows the group the same as a history in which going on loses an update, so no fix could keep them.

## What was checked

The four bugs' scripts pass, and so do their controls. So did all the simulator's scenarios, 90 random and 30 market seeds, and the planted bugs of witnesses.
Real nodes of 0.6.0 and of this release were killed together and restarted in both mixes, and then upgraded, with no command and no blank replica.

`upgrade-with-no-pause` did not pass in either of two runs on crowded cores. In the first, a proof missed its deadline. In the second, none of its client's 12,742 calls failed,
but its load ended before its last step, so its later checks did not run. Neither run is cleared.
