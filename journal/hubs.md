# Seals by way of hubs, and the end of the grid

No reply waits for seals or hubs any more, since [a register](register.md) has replaced the hold. Hubs still carry the words.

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

## When frames are late

On 120 groups the release collapsed, and its readers each sent 2,000 questions a second. A read that had waited asked every group
that it touched, and every leader asked three random groups, each at its leader and at a random replica. All carried the whole table.

The figures are from `LateFramesTest`, on 48 groups of one with 200 updates a second, each followed by a read of ten cells with its
token. They count questions in 2 s.

| Change | Fault | Before | After |
|---|---|--:|--:|
| A reader asks only groups that lack something, 125 times a second, and else asks one hub for an anchor, which dates them all | 100 ms between all voters | 1,307 | 346 |
| A leader that hears its hub leaves the chase to it for as many times longer as there are sections | One group cut off: the questions to it | 1,481 | 561 |

Every read was answered in the first case, before and after. Asking only those that lack something gives about 700, and the budget the rest.
The reader's old rate grew with the groups, and the new one does not.

- **Taking the table out of questions** was the first idea. But it is how two groups that are cut apart hear each other through a reader.
  With a budget, and a merge that skips known words, it costs a fraction of its batch. It is left out only of a repeat within 30 ms.
- **Asking two fixed groups whenever many are late** did not pay. With hubs slowed by 200 ms, leaders asked 1,114 distinct peers in place
  of 1,168, since most are their own section's, which a lone update asks anyway. It was not committed.
- **The price:** with a tenth of 64 groups' nodes killed and a tenth slowed, the second after the strike had 82% of its updates within 300 ms,
  against 99.9% before. Both were whole from the next. That is one seed each.

A page's frame was judged by three passes over its groups, and a page touches about 40 of 120. A view now says whether its stable frame
suits any groups at all, which it nearly always does. A reader also built a view for each batch of its feed, and now does so only if the frame
moves. Neither was timed by itself. Before them, building views was 11% of a simulation of 120 groups.

## Pacing stays, for now

A node whose reads wait for rows still rests between turns. With `peak.toml` on 4 groups of 3, two readers with stores of 16 MB, links of 1 ms
and 1,800 pages a second, a page cost 2,138 µs with the rest (one run), and 2,135 and 1,862 without. Without it there were 9 to 16% more
batches, and the median page took 3.6 to 4.0 ms instead of 5.1. So on one lightly loaded machine it does not pay. It is meant for saturated readers on
links where a batch is dear, and was not measured there.
