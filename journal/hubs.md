# Seals by way of hubs, and the end of the grid

## The problem

Every leader told every other of each seal: 11 batches for each block of a group at 12 groups, and 119 at 120. [Words](order.md) would
have doubled that. Above 16 groups a [grid](scale.md) of relays kept the links few, at the price of a second read path and 20 ms a fetch.

## Who gathers

| | |
|---|---|
| One hub for all | At 120 groups, about 400 batches in each 20 ms on one thread, and milliseconds to send them in turn |
| Followers as hubs | They have time to spare. But the death or slowness of any such follower would stall every reply, and they need a failure detector and agreement of their own |
| **The leader of the last live group in each section of 16** | Chosen. Replies wait for that leader's seal anyway, so its failure adds no stall, and Raft replaces it. Each node works out the hubs from its own table |

Only the last was built. A leader whose seal is late is asked directly, three groups at a time, and both ways carry the whole table.
So two groups need no hub (`HubsTest`), and two that are cut apart still hear each other through a third.

A certificate goes at once only to the followers that feed readers or serve rows, and an echo is asked of only as many as make a majority,
those first. The others get both with their next append. Blocks that only mark time are confirmed by the heartbeats.

## The grid against direct links

Simulated at `966aa53` ("Measure large clusters with readers, chained updates and tokens"), the last commit with both: 120 groups of 7, 48
readers, 200 reads and 200 updates a second for each group, blocks every 20 ms. The stores were too small for the tables, so reads fetched, which should favour the grid.

| | Batches/s a group | kB/s a group | Busiest node, batches/s | Update p50, p99 | Read p50, p99 | With a new token |
|---|--:|--:|--:|--:|--:|--:|
| Grid | 12,977 | 30,231 | 7,697 | 48, 69 ms | 17, 32 ms | 42, 69 ms |
| Direct | 7,019 | 1,935 | 16,816 | 19, 29 ms | 2.5, 3.5 ms | 5.0, 6.5 ms |

The grid wins only on the busiest node. It was made for 840 nodes that all fetch from all, and now a few readers hear one
follower of each group. Its corners' caches had already gone with the old read path. Deleting it removed nine classes and three limits.

One part was worth keeping: a leader whose own links are slow handed over. It needed the grid's constant pings, so small clusters never had it.
Now a leader has its group time round trips only when its echoes take over 50 ms. With a tenth of the nodes of 12 groups killed and a tenth slowed by
100 ms, updates took 218 ms at the median without this, and 18 with it. (The rule for when to cut blocks changed between those two runs.)

## What went wrong

- **Words grew with the square of the groups.** A word named each group that trailed the quickest. In a healthy round that is none, but with
  a tenth of 120 groups struck it was most of them, and the simulation had not finished after five minutes, most of it spent on words. A word
  now names the silent groups and four more. Dating every group again for each view was the other hot spot.
- **Asking for seals ahead cost more than it saved** when there were few updates. At 10 a second for each of 12 groups, asking ahead only while the cluster is
  crowded took a group from 4,561 batches a second to 2,819.
- **The first test of a slow leader fired in idle groups**, where an echo waits for a batch to ride on. A report now says how long it held the echo.

## Pacing stays, for now

A node whose reads wait for rows still rests between turns. With `peak.toml` on 4 groups of 3, two readers with stores of 16 MB, links of 1 ms
and 1,800 pages a second, a page cost 2,138 µs with the rest (one run), and 2,135 and 1,862 without. Without it there were 9 to 16% more
batches, and the median page took 3.6 to 4.0 ms instead of 5.1. So on one lightly loaded machine it does not pay. It is meant for saturated readers on
links where a batch is dear, and was not measured there.
