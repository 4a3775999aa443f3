# Quick failovers that starved machines can afford

## The problem

Fixed timeouts were too long and too short at once. A frozen shared node stopped updates for 574 to 688 ms. Yet 120 groups on seven starved
nodes reached term 50 in three minutes, and never finished their fill. On quiet machines a fill of 30 groups elected all the time too. There,
all of a node's groups lost their leads together, most likely since heartbeats waited on the one link behind twelve windows of 4 MiB.

## Timeouts

| Option | Why, or why not |
|---|---|
| Double the timeout after each election | It learns only from the damage, and also slows down after a real death |
| One detector for each node | It needs state that all seats share. The groups of a node see the same delays anyway, so each learns as fast alone |
| **Add twice the recent lateness of the replica's own turns, and of its leader's appends** | It learns from delays that caused no election, so the least timeout can be short |

Each append says when the next is due, so lateness is measured and not guessed. No delay counts for more than the grace that it was given. Otherwise one
partition would make the next failover take seconds. The waits inside an election first grew in full too, and a kill on starved cores then took
3.2 s. The stagger and the repeats of a request now grow by 100 ms at most.

A second link for consensus would let a heartbeat overtake its own group's entries, which the follower would reject. So a full bundle counts as a
heartbeat of every group of its node, for up to 5 s, and the groups divide one window. The price is 512 KiB in flight for a lone hot group among twelve.

## After the election

These are simulated: 4 groups of 7 on shared nodes, 500 updates a second, five seeds, and code that takes no time. Cells give the slowest update in ms.

| | Killed, and its links close | Frozen |
|---|---|---|
| The timeouts above | 37 to 90 | 179 to 231 |
| And the new leader tells the readers and its neighbours | 16 to 27 | 129 to 183 |

Four more changes came from logs of real runs. None was timed by itself.

- Votes were synced one group after another, with two syncs each. They now go side by side.
- Links between followers closed after an idle minute, so an election began with a handshake. Shared nodes keep them open.
- A node that lagged by 100 ms was handed leads, and had to hand them on. A leader now times its followers' acknowledgements.
- A starved leader was taken to have slow links, and handed over to a colder node. That stopped one group of a drill for 3 s.

## Leads

Leads return to a node one every half second, so that only the first group meets its cold code. A saturated node sheds one a second, to a node
that has time. Having the next node always lead one group would keep its code warm, but nearly double a set's bundles and syncs. That was not built.

## Measured on real processes

These ran on four cores of a machine that other work overloaded, so they show little more than the range. `leading-node-fails` has 12 groups of 3,
and 600 updates a second. Cells give the slowest update in ms.

| | `7c2b64b7`, once | Only the timeouts, once | All changes, twice |
|---|--:|--:|--:|
| No fault, in the worse of two spells | 40 | 115 | 72, 339 |
| The leading node is killed | 535 | 381 | 371, 838 |
| It takes the leads back | 228 | 325 | 295, 245 |
| It is frozen | 365 | 375 | 262, 218 |

No update failed. A cold cluster of 12 groups of 7 at 2,000 updates a second had 2 elections, where a like run of the old code had 41. It answered 87% of its
updates, but at a median of 1.6 s, and did not catch up within 70 s.

## What is left

- A kill can still take over 500 ms, and the goal of 200 has been seen only in the simulator. The likely cause is that the first successor's code is cold. Nothing warms it,
  and pacing has not shortened the slowest update of a hand-back.
- Starved nodes pay for their calm: one failover after a partition took 3.3 s.
- A leader whose links become slow needs about 0.9 s to notice and hand over.
- A fill of 30 groups on 21 nodes still had 80 changes of leader, before the last four changes.
