# Updates in a crowd

On 84 slow machines with 2 ms round trips, three figures missed their marks. The simulated figures below are for 12 groups of 7 and
6 readers with no vote, one seed each unless it says otherwise. Code takes no time there.

## A checkout took two blocks more than a login

Its p99 was 103 to 120 ms, against a login's 56 to 72 and a limit of 100. With no pages, 98.8% were in time. Its reads took the frame of the
first block after it arrived. The [words](order.md) for that frame come about five round trips after the cut, which is just after the next
20 ms tick.

All that freshness needs is a stamp that the group sealed *after* the update arrived. The block before is often such a stamp: it
has been cut, but is not certified yet. Its words come a round sooner. So a try takes that frame if it can, and if nothing that it
read has been written since. Nodes used to hold updates until 5 ms before the tick, when that block is long certified. They now
remember which methods called reads, and forward those at once.

| Round trip | Plain update p50, p99 | Update that calls reads, before | After |
|---|--:|--:|--:|
| 3.6 ms | 28, 38 ms | 66, 78 ms | 57, 73 ms |
| 5.2 ms | 36, 46 ms | 76, 86 ms | 64, 82 ms |

That is at 100 updates a second for each group, and it costs under 1% more batches. The tail gains less than the median, since an
update that comes just after a certificate still waits for most of an interval and then two blocks.

A planted bug that takes the block before even when it was sealed on arrival was missed by 500 seeds, so it is not in the list. It can
matter only after another group has acknowledged an update without this one's seal. `ChainedUpdateTest` checks both choices of frame.

| Not built | Why |
|---|---|
| The leader waits past its tick for answers | Every reply in the cluster waits for its seal, and so do the next words. The delay would feed itself |
| An interval of 30 ms | It adds 10 ms to the wait for the first block and 10 to the second, and 30 more whenever the words miss |
| An interval of 15 ms | A third more blocks, when their cost is also over its mark |
| Leaders announce each cut as an anchor | One more trip to the hub and back for each block |

## A frozen leader was missed late

Updates resumed after 490 to 590 ms, against a limit of 500. We suspected the thrifty appends, since a follower with a short log could
campaign first, and then the 500 ms hold. It was neither: the simulator resumed in about 340 ms. A leader that is *killed* cost
120 to 220 ms on those machines, so the rest is probably a new leader's cold code. That was not taken apart.

The 300 ms of silence are sized for an idle group, whose heartbeats are 130 ms apart. In a crowd a quorum hears its leader every 20 ms, so
followers now wait 90 ms less. The slowest update in a calm run on those machines took 165 ms, and an election now needs a stall of about 190.

| Updates resumed after, least to most | Before, 16 seeds | After, 8 and 12 seeds |
|---|--:|--:|
| The leader freezes | 323 to 350 ms | 238 to 268 ms |
| It is cut off with two followers | 322 to 383 ms | 248 to 278 ms |

One run on real processes, 19 s old and on a busy machine, resumed after 473 ms. There is no run of the earlier build beside it.

## Every follower was eager

Only a quorum should get each block at once. But the profiles showed every follower that was sampled serving fetches, and applying each block for
them on its replica's thread. Each reader fetched from the replica with its own number, so six readers kept six replicas eager. Readers now
share four followers: the three that a quorum needs, and a spare, so that a commit need not wait for the slowest of three. At 500 updates a
second for each group, three took a group from 2,129 batches a second to 1,990, and four to 2,055. That is far from the 30% of the cores that were wanted.

On real processes the machine was too busy to tell. Of two clusters side by side, whichever started first had far longer tails, and the
second took 2.4 cores with either build. There a checkout's p50 and p99 were 67 and 96 ms before, and 60 and 102 with three followers, and a
login's 28 and 52, and 32 and 67. That hint of a longer tail is why the spare was added.

One follower for all readers would spare three more from applying each block. But readers with small stores fetch five rows a
page, and one thread would then serve all of a group's.

## A lone update

`bench calls` on 6 groups of 3 and 8 cores of a busy machine, one run of 20 calls each, this build and the first release: a put took 6.8 and
7.5 ms, a `fresh` walk 11.5 and 7.7, and six dependent `fresh` hops 10.2 and 9.8. That is too few calls to rank the puts. A `fresh` read
does wait for more: every group's block, and then its word. Nothing was changed for either.

## Time went back

Reading at the earlier block first left a try with the later block's time. Tries of one frame do not conflict, so one with the later time could commit before one with the earlier,
on the same row. A recorded run on real processes showed that once in 51,099 changes, and no rule of the checker covers it. A try's time is now its frame, and `UpdateTimeTest` fails without that.
