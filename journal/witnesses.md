# A group that may have forgotten waits

## The problem

A reviewer (a model) showed two losses that needed no command. Two hosts of three restarted before their volumes were mounted, and the
third lagged: 6 of 20 acknowledged transfers vanished, 11 were torn, and `status` said healthy. And a group on old copies of its disks
served at once if no running node remembered more (bugs 24, 1506 and 2113). Both followed from putting P8 first. A right answer now outranks it.

## The rule

1. A quorum in which a majority is blank elects nobody, and commits nothing.
2. A quorum in which a majority has restarted elects only once most of the group's witnesses have answered, and no node knows of a seal
   beyond its best log. That covers one start: once a majority has joined, the leader commits with no other quorum.
3. A loss that shows later stops the group, which then repairs nothing until an operator consents.

| State | Owner | After a crash |
|---|---|---|
| The stored seals | The witness's group, in one row | Behind the truth by up to half a second, and never ahead, since only certified seals are stored |
| The answers | The candidate's memory, for 5 s | It asks again |
| An operator's consent | The memory of the replicas that elect, until the block that sets the group apart records it | The group asks again |
| A loss that awaits consent | The group's row of its loss | It still waits |

[The manual](../docs/operate/lost-updates.md#witnesses) lists what stays undetectable.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Ask before the election, or after? | Before. The logs stay untouched, so one right disk beside two old ones makes the group whole | After is simpler. But the new term's first entry would outrank the right disks, and truncate them when they return |
| Who stores whose seals? | Three witnesses for each group, on other nodes if there are any (bug 2480). A row has about 50 bytes for each group: at most 6, or with sets of shared nodes at most all groups of other sets | All store all: 17 MB for each round of writes at 1,000 groups. The next three in a ring: each added group would replace a witness with one that knows nothing |
| Which seal? | The last block that changed the state. An idle cluster writes nothing | Every seal: each idle block would change the state, and have to be hashed and saved |
| How many answers? | A majority, so that any two starts share a witness. It waits 2 s for the rest | Any one: a witness that had been down for a day would vouch for anything. All: one dead group would stop three others from restarting |
| Rejoin by itself after a detected loss? | No. The operator may still have the right disks | As before: rejoining deletes shards, and voids tokens |
| Keep a moved shard's old copy until all new replicas have it? | No. Rules 1 and 2 keep the shard until its disks return (`WaitingGroupTest.soIsAShardThatHadJustArrived`) | It would stop every move while one replica is down, and save only the rows of that moment, and only after consent |

With two or three groups, a majority of the witnesses is all of them. So while one such group is down, the others cannot restart without consent.
A group of one replica needs its witnesses at every start.

## Wrong guesses

- The reviewer's one line in the election was not enough. A paused leader that woke beside two blank followers committed with them, and so
  lost what they had committed without it. The rule belongs in `Quorum`.
- The row first counted as work to reproduce. That cost a slow, idle group a round trip for each seal, and `LateGroupTest` failed.
- A consented loss could ask again, when a returning node showed that it had begun a little earlier than the survivor's log ended. That stopped one
  market seed in 1,400. The first consent now covers every block from before it.
- Each forced campaign waited 300 ms for objections, so an operator who repeated the command sooner never got a leader. It now wins at once if all voters back it.

## What could be deleted

Less than was hoped. Elections no longer guess at a second founding, and one consent replaces the test of whether a group had served a shard that
had left. The rest of the repair is for consented losses, and for the cases that no witness can see.
